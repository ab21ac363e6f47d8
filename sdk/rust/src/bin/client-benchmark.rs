//! Times the client. The arguments and the phases are described in sdk/benchmark.py.

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use listcast_client::{Client, ClientOptions, Event, GroupName, SubscribeOptions};
use serde_json::json;
use std::{env, time::Instant};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let [data_directory, group, payload_bytes, round_trip_count, batch_count, batch_size]: [String; 6] =
        env::args().skip(1).collect::<Vec<_>>().try_into().ok().context("expected 6 arguments")?;
    let (group, batch_count, batch_size): (GroupName, u64, u64) =
        (group.parse()?, batch_count.parse()?, batch_size.parse()?);
    let payload = Bytes::from(vec![b'x'; payload_bytes.parse()?]);
    let client = Client::connect(ClientOptions::from_data_directory(data_directory)).await?;
    client.create_group(&group, vec![client.peer_id()], false).await?;

    let start = Instant::now();
    let send_batches = async |batch_count| {
        for _ in 0..batch_count {
            try_join_all((0..batch_size).map(|_| client.send(&group, payload.clone()))).await?;
        }
        anyhow::Ok(())
    };
    try_join_all([batch_count / 2; 2].map(send_batches)).await?;
    let send_seconds = start.elapsed().as_secs_f64();

    let start = Instant::now();
    let mut subscription = client.subscribe(SubscribeOptions::default()).await?;
    let mut receive_message = async |expected_sequence| loop {
        if let Event::Message { group: event_group, sequence, payload: event_payload, .. } = subscription.recv().await?
        {
            ensure!(sequence == expected_sequence && event_payload == payload, "wrong message at {expected_sequence}");
            client.ack(&event_group, sequence);
            return Ok(());
        }
    };
    for sequence in 1..=batch_count * batch_size {
        receive_message(sequence).await?;
    }
    let delivery_seconds = start.elapsed().as_secs_f64();

    let mut round_trip_seconds = Vec::new();
    for _ in 0..round_trip_count.parse()? {
        let start = Instant::now();
        receive_message(client.send(&group, payload.clone()).await?).await?;
        round_trip_seconds.push(start.elapsed().as_secs_f64());
    }
    client.close().await?;
    let result = json!({
        "send_seconds": send_seconds,
        "delivery_seconds": delivery_seconds,
        "round_trip_seconds": round_trip_seconds,
    });
    println!("{result}");
    Ok(())
}
