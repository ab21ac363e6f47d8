//! Sends to a group whose members are offline, so that every message is kept.

use super::{LARGE_PAYLOAD_BYTES, SAMPLE_COUNT, build_calls, build_create, build_sends, create_names};
use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Call};
use anyhow::{Result, ensure};
use listcast_group::{Operation, Sequence};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// Returns the idempotency key of the send at an index.
type KeyFunction = fn(usize) -> String;

pub async fn measure_sends(fixture: &mut Fixture<'_>) -> Result<()> {
    let variants: [(_, Option<(_, KeyFunction)>, _); 4] = [
        (0, None, 100_000),
        (0, Some(("a random", create_random_key)), 100_000),
        (0, Some(("an ascending", create_ascending_key)), 100_000),
        (LARGE_PAYLOAD_BYTES, None, 20_000),
    ];
    for (variant_index, (byte_count, keys, pipelined_count)) in variants.into_iter().enumerate() {
        let key_label = keys.map(|(kind, _)| format!(" with {kind} key")).unwrap_or_default();
        let feature = format!("send {byte_count} B{key_label}");
        let groups = create_names(&format!("send-{variant_index}"), 2)?;
        let create = build_create(&fixture.generate_peers(6));
        fixture.setup.run_calls(build_calls(&groups, &create)).await?;
        let mut single = build_sends(&groups[..1], fixture.scale_count(SAMPLE_COUNT), byte_count);
        let mut pipelined = build_sends(&groups[1..], fixture.scale_count(pipelined_count), byte_count);
        if let Some((_, create_key)) = keys {
            add_keys(&mut single, create_key);
            add_keys(&mut pipelined, create_key);
        }
        check_permutation(&fixture.measure_latency(&feature, single).await?)?;
        let answers = fixture.measure_pipeline(&feature, pipelined.clone()).await?;
        check_permutation(&answers)?;
        if let Some((kind, _)) = keys {
            let repeated = fixture.measure_pipeline(&format!("repeat {kind} key"), pipelined).await?;
            let is_same = repeated.iter().zip(&answers).all(|(left, right)| left.sequence == right.sequence);
            ensure!(is_same, "a repeated idempotency key did not return the original sequence");
        }
    }
    Ok(())
}

/// Like a version 4 UUID, so that consecutive lookups share no page.
fn create_random_key(index: usize) -> String {
    format!("{:032x}", SmallRng::seed_from_u64(index as u64).random::<u128>())
}

/// Like a version 7 UUID or a counter.
fn create_ascending_key(index: usize) -> String {
    format!("{index:032x}")
}

fn add_keys(calls: &mut [Call], create_key: KeyFunction) {
    for (index, (_, operation)) in calls.iter_mut().enumerate() {
        if let Operation::Send { idempotency_key, .. } = operation {
            *idempotency_key = Some(create_key(index));
        }
    }
}

/// Checks that the sequences are `1..=answers.len()`. Concurrent HTTP requests have no order.
fn check_permutation(answers: &[Answer]) -> Result<()> {
    let mut sequences: Vec<Sequence> = answers.iter().map(|answer| answer.sequence).collect();
    sequences.sort_unstable();
    ensure!(sequences.into_iter().eq(1..=answers.len() as Sequence), "expected the sequences 1 to {}", answers.len());
    Ok(())
}
