//! Sends to a group whose members are offline, so that every message is kept.

use super::{LARGE_PAYLOAD_BYTES, SAMPLE_COUNT, build_calls, build_create, build_sends, create_names};
use crate::fixture::Fixture;
use crate::interface::{Answer, Call};
use anyhow::{Result, ensure};
use listcast_group::{Operation, Sequence};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

pub async fn measure_sends(fixture: &mut Fixture<'_>) -> Result<()> {
    let variants = [(0, false, 100_000), (0, true, 100_000), (LARGE_PAYLOAD_BYTES, false, 20_000)];
    for (byte_count, has_keys, pipelined_count) in variants {
        let feature = format!("send {byte_count} B{}", if has_keys { " with a key" } else { "" });
        let groups = create_names(&format!("send-{byte_count}-{has_keys}"), 2)?;
        let create = build_create(&fixture.generate_peers(6));
        fixture.setup.run_calls(build_calls(&groups, &create)).await?;
        let mut single = build_sends(&groups[..1], fixture.scale_count(SAMPLE_COUNT), byte_count);
        let mut pipelined = build_sends(&groups[1..], fixture.scale_count(pipelined_count), byte_count);
        if has_keys {
            add_keys(&mut single);
            add_keys(&mut pipelined);
        }
        check_permutation(&fixture.measure_latency(&feature, single).await?)?;
        let answers = fixture.measure_pipeline(&feature, pipelined.clone()).await?;
        check_permutation(&answers)?;
        if has_keys {
            let repeated = fixture.measure_pipeline("repeat a key", pipelined).await?;
            let is_same = repeated.iter().zip(&answers).all(|(left, right)| left.sequence == right.sequence);
            ensure!(is_same, "a repeated idempotency key did not return the original sequence");
        }
    }
    Ok(())
}

/// The keys are random, as UUIDs are, so that consecutive lookups share no page.
fn add_keys(calls: &mut [Call]) {
    let mut rng = SmallRng::seed_from_u64(2);
    for (_, operation) in calls {
        if let Operation::Send { idempotency_key, .. } = operation {
            *idempotency_key = Some(format!("{:032x}", rng.random::<u128>()));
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
