//! Compact groups: their state, storage and catch-up must follow the number of keys, not of updates.

use super::{
    LARGE_BACKLOG_MESSAGE_COUNT, SAMPLE_COUNT, SMALL_PAYLOAD_BYTES, ack_groups, build_send_with_options, check_message,
    check_sequences, delivery::receive_messages, measure_pages,
};
use crate::features::fixture::Fixture;
use crate::features::interface::{InterfaceKind, Item};
use anyhow::{Result, ensure};
use listcast_group::{CreateOptions, GroupName, MAX_GROUP_KEYS, MAX_PAGE_LENGTH, Operation, SendOptions, Sequence};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::collections::BTreeMap;

const SMALL_KEY_COUNT: usize = 20;

pub async fn measure_compact_groups(fixture: &mut Fixture<'_>) -> Result<()> {
    let group = create_compact_group(fixture, "updates").await?;
    let build_update = |sequence| {
        let options = SendOptions { key: Some("key".into()), ..SendOptions::default() };
        build_send_with_options(&group, sequence, options)
    };
    let update_count = fixture.scale_count(SAMPLE_COUNT) as Sequence;
    let answers = fixture.measure_latency("update a key", (1..=update_count).map(build_update).collect()).await?;
    check_sequences(&answers[answers.len() - 1..], update_count)?;
    ack_groups(fixture, &[group], answers.len()).await?;

    let update_count = fixture.scale_count(LARGE_BACKLOG_MESSAGE_COUNT);
    measure_state(fixture, SMALL_KEY_COUNT, SMALL_KEY_COUNT).await?;
    measure_state(fixture, SMALL_KEY_COUNT, update_count).await?;
    measure_state(fixture, fixture.scale_count(MAX_GROUP_KEYS), update_count).await
}

async fn create_compact_group(fixture: &Fixture<'_>, name: &str) -> Result<GroupName> {
    let (group, members): (GroupName, _) = (name.parse()?, vec![fixture.setup.peer_id()]);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    fixture.setup.run_calls(vec![(group.clone(), Operation::CreateWithOptions { members, options })]).await?;
    Ok(group)
}

/// Updates the keys in random order, and records the time to read the state and the time to catch up.
async fn measure_state(fixture: &mut Fixture<'_>, key_count: usize, update_count: usize) -> Result<()> {
    let group = create_compact_group(fixture, &format!("compact-{key_count}-{update_count}")).await?;
    let mut keys: Vec<_> = (0..update_count).map(|index| format!("key-{}", index % key_count)).collect();
    keys.shuffle(&mut SmallRng::seed_from_u64(1));
    let updates = keys.iter().zip(1..).map(|(key, sequence)| {
        build_send_with_options(&group, sequence, SendOptions { key: Some(key.clone()), ..SendOptions::default() })
    });
    fixture.setup.run_calls(updates.collect()).await?;
    let mut expected = Vec::from_iter(keys.into_iter().zip(1..).collect::<BTreeMap<_, Sequence>>());
    let own_id = fixture.setup.peer_id();
    let check_values = |messages: &[Item], expected: &[(String, Sequence)]| {
        ensure!(messages.len() == expected.len(), "expected {} values, got {}", expected.len(), messages.len());
        messages.iter().zip(expected).try_for_each(|(message, (key, sequence))| {
            ensure!(message.key.as_ref() == Some(key), "expected the key {key:?}, got {:?}", message.key);
            check_message(message, own_id, *sequence, SMALL_PAYLOAD_BYTES)
        })
    };

    let retained_count =
        fixture.setup.run_calls(vec![(group.clone(), Operation::Describe)]).await?[0].retained_message_count;
    ensure!(retained_count == expected.len(), "{retained_count} messages are retained for {} keys", expected.len());

    let label = format!("{key_count} keys after {update_count} updates");
    let calls = vec![(group.clone(), Operation::ReadState { after: None, limit: MAX_PAGE_LENGTH }); 3];
    for answer in measure_pages(fixture, &format!("state, {label}"), calls).await? {
        check_values(&answer.items, &expected)?;
    }
    if fixture.kind != InterfaceKind::Http {
        let (start, mut messages) = (fixture.interface.read_clock(), Vec::new());
        fixture.interface.subscribe(false).await?;
        let collect_message = |message| {
            messages.push(message);
            Ok(())
        };
        receive_messages(&mut fixture.interface, expected.len(), collect_message).await?;
        fixture.record_time(&format!("catch up, {label}"), fixture.get_elapsed(start));
        fixture.interface.unsubscribe().await?;
        expected.sort_unstable_by_key(|(_, sequence)| *sequence);
        check_values(&messages, &expected)?;
    }
    ack_groups(fixture, &[group], update_count).await
}
