//! Planted violations of namespaces with a home site.

use super::*;

#[test]
fn catches_a_namespace_whose_outcome_its_groups_contradict() {
    let (success, refusal) = (Outcome::Acknowledged(0), Outcome::Refused("group_exists".into()));
    for (prefix, is_concurrent, outcome, expected) in [
        ("home-1/", false, &refusal, &[][..]),
        ("home-1/", true, &success, &[]),
        ("home-2/", false, &success, &[]),
        ("home-1/", false, &success, &[Promise::HomeSite]),
        ("home-2/", false, &refusal, &[Promise::HomeSite]),
    ] {
        let mut history = History::new().rename_group("home-1/0");
        let call_time = if is_concurrent { 0 } else { history.time };
        history.add("a", Entry::HomeCreation { call_time, prefix: prefix.into(), outcome: outcome.clone() });
        history.recover_and_assert(expected);
    }
}

#[test]
fn only_a_group_of_a_home_site_starts_above_a_deleted_group() {
    for (name, is_deleted, expected) in
        [("home-1/0", true, &[][..]), ("home-1/0", false, &[Promise::OneOrder]), ("other", true, &[Promise::OneOrder])]
    {
        let mut history = History::new();
        if is_deleted {
            history.call("a", Operation::Delete, Outcome::Acknowledged(1));
        }
        let id = history.begin_call("a", None, name.into(), Operation::Create { members: Vec::new(), open: true });
        history.add("a", Entry::Return { id, outcome: Outcome::Acknowledged(2) });
        history.recover_and_assert(expected);
    }
}
