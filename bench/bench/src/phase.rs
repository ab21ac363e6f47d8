//! One part of a run, with constant load.

use crate::clock::MICROSECONDS_PER_SECOND;
use anyhow::{Context, Result, bail, ensure};
use listcast_workload::Load;
use serde::{Deserialize, Serialize};
use std::{num::NonZeroUsize, ops::Range, str::FromStr};

/// The phase index of the preload's sends, which are checked but not measured. The measured phases have lower ones.
pub const PRELOAD_PHASE: u8 = u8::MAX;

/// Rates and counts are for the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub seconds: u32,
    pub load: Load,
    /// An application with this many unresolved calls skips its sends.
    pub window: Option<NonZeroUsize>,
    /// The share of the nodes that departs per minute.
    pub churn: f64,
    /// The number of joins and leaves, each in another group, starting with the busiest.
    pub join_count: u32,
    /// The number of peers that join the last large group.
    pub growth_count: u32,
    /// The peers that get SIGKILL midway.
    pub killed_peers: Vec<NodeSelector>,
    /// The peers that get SIGTERM midway.
    pub terminated_peers: Vec<NodeSelector>,
    /// The share of the nodes that gets SIGKILL midway.
    pub restart_share: f64,
    /// The share of the nodes that get SIGTERM and are restarted one after another, as in a rolling upgrade.
    pub rolling_share: f64,
    /// If set, the load pauses after the phase for an audit, which waits this long for missing deliveries.
    pub audit_timeout_seconds: Option<u32>,
}

/// The node that a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeSelector {
    Index(u32),
    /// The primary of the shard with the lowest hashes.
    FirstPrimary,
}

impl FromStr for NodeSelector {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "primary" => Ok(Self::FirstPrimary),
            _ => text
                .parse()
                .map(Self::Index)
                .with_context(|| format!("expected a node index or `primary`, got {text:?}")),
        }
    }
}

impl Phase {
    pub fn has_faults(&self) -> bool {
        self.churn > 0.0
            || self.restart_share > 0.0
            || self.rolling_share > 0.0
            || !self.killed_peers.is_empty()
            || !self.terminated_peers.is_empty()
    }

    pub fn has_membership_changes(&self) -> bool {
        self.join_count > 0 || self.growth_count > 0
    }

    fn set_field(&mut self, key: &str, value: &str) -> Result<()> {
        match key {
            "name" => self.name = value.into(),
            "duration" => self.seconds = parse_seconds(value)?,
            "rate" => self.load.rate = value.parse()?,
            "max-group-rate" => self.load.max_group_rate = Some(value.parse()?),
            "hot-group-share" => self.load.hot_group_share = parse_share(value)?,
            "large-group-rate" => self.load.large_group_rate = value.parse()?,
            "payload-bytes" => self.load.payload_bytes = Some(value.parse()?),
            "window" => self.window = Some(value.parse()?),
            "churn" => self.churn = parse_share(value)?,
            "joins" => self.join_count = value.parse()?,
            "grow" => self.growth_count = value.parse()?,
            "kill" => self.killed_peers.push(value.parse()?),
            "terminate" => self.terminated_peers.push(value.parse()?),
            "restart-share" => self.restart_share = parse_share(value)?,
            "rolling-share" => self.rolling_share = parse_share(value)?,
            "audit" => self.audit_timeout_seconds = Some(parse_seconds(value)?),
            _ => bail!("unknown key; see --help"),
        }
        Ok(())
    }
}

impl FromStr for Phase {
    type Err = String;

    /// Parses `KEY=VALUE,KEY=VALUE,...`.
    fn from_str(text: &str) -> Result<Self, String> {
        let mut phase = Self { name: "phase".into(), ..Self::default() };
        for field in text.split(',') {
            let (key, value) = field.split_once('=').ok_or_else(|| format!("expected KEY=VALUE, got {field:?}"))?;
            phase.set_field(key.trim(), value.trim()).map_err(|error| format!("{field:?}: {error:#}"))?;
        }
        if phase.seconds == 0 { Err("a phase needs a duration of at least 1s".into()) } else { Ok(phase) }
    }
}

/// A phase with its position in the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledPhase {
    pub index: u8,
    /// Unix time. Phases start at whole seconds, so that each second of the timeline belongs to one phase.
    pub start_second: u64,
    pub phase: Phase,
}

impl ScheduledPhase {
    pub fn get_seconds(&self) -> Range<u64> {
        self.start_second..self.start_second + u64::from(self.phase.seconds)
    }

    /// Returns the time at `fraction` of the phase: 0 is its start and 1 its end.
    pub fn get_time_us(&self, fraction: f64) -> u64 {
        self.start_second * MICROSECONDS_PER_SECOND + (fraction * f64::from(self.phase.seconds) * 1e6) as u64
    }
}

/// Parses a duration such as `90s` or `2m` into whole seconds.
pub fn parse_seconds(text: &str) -> Result<u32> {
    let duration = listcast_local_cluster::duration::parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "expected whole seconds, got {text:?}");
    duration.as_secs().try_into().context("the duration is too long")
}

/// Parses a share such as `0.02` or `2%`.
pub fn parse_share(text: &str) -> Result<f64> {
    let share = match text.strip_suffix('%') {
        Some(percentage) => percentage.parse::<f64>()? / 100.0,
        None => text.parse()?,
    };
    ensure!((0.0..=1.0).contains(&share), "expected 0 to 1, or 0% to 100%, got {text:?}");
    Ok(share)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phase_is_parsed_from_key_value_pairs() {
        let phase: Phase = "name=peak, duration=2m,rate=500,churn=2%,kill=1,kill=primary".parse().unwrap();
        assert_eq!((phase.name.as_str(), phase.seconds, phase.load.rate, phase.churn), ("peak", 120, 500.0, 0.02));
        assert_eq!(phase.killed_peers, [NodeSelector::Index(1), NodeSelector::FirstPrimary]);
    }

    #[test]
    fn errors_name_the_field() {
        for (text, expected) in [("rate=5", "duration"), ("duration=1s,churn=2", "churn=2"), ("speed=1", "speed=1")] {
            assert!(text.parse::<Phase>().unwrap_err().contains(expected), "{text}");
        }
    }
}
