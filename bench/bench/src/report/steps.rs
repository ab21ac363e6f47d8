//! How long the machines took for each step of a fleet's run, and how busy they were.

use super::MachineResult;
use crate::measure::{MachineLoad, StepUsage};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct StepSummary {
    pub name: String,
    pub machine_count: usize,
    /// The times in which half, 90% and all of the machines had finished.
    pub seconds: [f64; 3],
    /// The load of the fastest 90% of the machines, and that of the others.
    pub loads: [MachineLoad; 2],
    pub last_machine: u32,
}

impl StepSummary {
    /// Returns the steps in their order. A step that a machine repeats has one summary for each repetition.
    pub fn summarize_all(results: &[MachineResult]) -> Vec<Self> {
        let longest = results.iter().map(|result| &result.finished_steps[..]).max_by_key(|steps| steps.len());
        let steps = longest.unwrap_or_default();
        let summarize = |(index, step): (usize, &StepUsage)| {
            let repetition = steps[..index].iter().filter(|earlier| earlier.name == step.name).count();
            let usages = results.iter().filter_map(|result| {
                let usage = result.finished_steps.iter().filter(|other| other.name == step.name).nth(repetition)?;
                Some((result.machine_index, usage))
            });
            Self::summarize(usages.collect())
        };
        steps.iter().enumerate().filter_map(summarize).collect()
    }

    fn summarize(mut usages: Vec<(u32, &StepUsage)>) -> Option<Self> {
        usages.sort_by(|(_, left), (_, right)| left.seconds.total_cmp(&right.seconds));
        let &(last_machine, last) = usages.last()?;
        let count_machines = |percent: usize| (usages.len() * percent).div_ceil(100);
        let sum_loads = |usages: &[(u32, &StepUsage)]| {
            let loads = usages.iter().map(|(_, usage)| usage.load);
            loads.fold(MachineLoad::default(), |total, load| total.combine_counters(load, u64::saturating_add))
        };
        Some(Self {
            name: last.name.clone(),
            machine_count: usages.len(),
            seconds: [50, 90, 100].map(|percent| usages[count_machines(percent) - 1].1.seconds),
            loads: <[_; 2]>::from(usages.split_at(count_machines(90))).map(sum_loads),
            last_machine,
        })
    }
}

pub fn format_steps(steps: &[StepSummary]) -> Vec<String> {
    let format_load = |load: MachineLoad| {
        let [busy, stolen, disk] =
            [load.busy_ticks, load.stolen_ticks, load.disk_ticks].map(|ticks| load.get_percent(ticks));
        format!("{busy:>4.0} {stolen:>6.0} {disk:>4.0}")
    };
    let header = "seconds: half    90%   last | first 90%: busy stolen disk | others: busy stolen disk | last | step";
    let rows = steps.iter().map(|StepSummary { name, seconds: [half, most, all], loads, last_machine, .. }| {
        let ([first, others], name) = (loads.map(format_load), name.escape_debug());
        format!("{half:>13.1} {most:>6.1} {all:>6.1} | {first:>27} | {others:>24} | {last_machine:>4} | {name}")
    });
    std::iter::once(header.into()).chain(rows).collect()
}

#[cfg(test)]
mod tests {
    use super::{super::result::tests::create_result, *};

    #[test]
    fn repeated_steps_stay_apart_and_the_tail_has_its_own_load() {
        let results: Vec<_> = (0..10)
            .map(|index| {
                let load =
                    MachineLoad { total_ticks: 100, stolen_ticks: u64::from(index == 9) * 70, ..Default::default() };
                let create_step = |name: &str, seconds| StepUsage { name: name.into(), seconds, load };
                let mut finished_steps = vec![create_step("audit", f64::from(index + 1)), create_step("audit", 30.0)];
                finished_steps.splice(0..0, (index > 0).then(|| create_step("baseline", 2.0)));
                MachineResult { finished_steps, ..create_result(index, 0, 0) }
            })
            .collect();
        let [baseline, first, second] = &StepSummary::summarize_all(&results)[..] else { panic!("expected 3 steps") };
        assert_eq!((baseline.machine_count, first.seconds, second.seconds), (9, [5.0, 9.0, 10.0], [30.0; 3]));
        assert_eq!((first.last_machine, first.loads.map(|load| load.get_stolen_percent())), (9, [0.0, 70.0]));
    }
}
