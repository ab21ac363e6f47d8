//! Reads of a group's history, and their effect on sends.

use super::{
    LARGE_PAYLOAD_BYTES, SMALL_PAYLOAD_BYTES, ack_groups, build_sends, check_message, create_backlogs, create_names,
    delivery::DeliveryChecker, measure_pages,
};
use crate::features::fixture::Fixture;
use crate::features::interface::{Answer, Interface, InterfaceKind, NativeInterface};
use crate::features::table::find_percentile;
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_group::{CreateOptions, GroupName, GroupSettings, MAX_PAGE_LENGTH, Operation, Sequence};
use listcast_wire::PeerId;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::time::{Duration, Instant};
use tokio::runtime::Builder;

const PAGE_LENGTH: usize = 100;
const PAGE_SAMPLE_COUNT: usize = 500;
const LARGE_HISTORY_LENGTH: usize = 1_000_000;
const TAIL_SAMPLE_COUNT: usize = 20;
/// The number of sends in each phase of [`measure_history_load`], one per millisecond.
const LOAD_SEND_COUNT: usize = 10_000;
const LOAD_GROUP_COUNT: usize = 64;
const READ_BYTES_PER_SECOND: f64 = 100e6;

/// Creates a group whose only member has acknowledged its `message_count` messages. `reader` is an admin.
async fn create_history(
    fixture: &Fixture<'_>,
    reader: PeerId,
    message_count: usize,
    byte_count: usize,
) -> Result<GroupName> {
    let groups = create_names(&format!("history-{message_count}-{byte_count}"), 1)?;
    let settings = GroupSettings { history_ms: 3_600_000, ..GroupSettings::default() };
    let options = CreateOptions { settings, admins: vec![reader], ..CreateOptions::default() }.into();
    let mut calls = build_sends(&groups, message_count, byte_count);
    let members = vec![fixture.setup.peer_id()];
    calls.insert(0, (groups[0].clone(), Operation::CreateWithOptions { members, options }));
    fixture.setup.run_calls(calls).await?;
    ack_groups(fixture, &groups, message_count).await?;
    Ok(groups[0].clone())
}

fn check_page(page: &Answer, sender: PeerId, after: usize, message_count: usize, byte_count: usize) -> Result<()> {
    ensure!(page.items.len() == message_count, "expected {message_count} messages, got {}", page.items.len());
    let mut messages = page.items.iter().zip(after as Sequence + 1..);
    messages.try_for_each(|(message, sequence)| check_message(message, sender, sequence, byte_count))
}

fn build_page_read(after: usize) -> Operation {
    Operation::ReadMessages { after: after as Sequence, limit: PAGE_LENGTH as u32 }
}

/// Returns the `after` of `count` random full pages.
fn choose_pages(message_count: usize, count: usize) -> Vec<usize> {
    let mut rng = SmallRng::seed_from_u64(1);
    (0..count).map(|_| rng.random_range(0..=message_count - PAGE_LENGTH)).collect()
}

pub async fn measure_history(fixture: &mut Fixture<'_>) -> Result<()> {
    let (own_id, large_count) = (fixture.setup.peer_id(), fixture.scale_count(LARGE_HISTORY_LENGTH));
    for (message_count, byte_count) in [
        (PAGE_LENGTH, SMALL_PAYLOAD_BYTES),
        (large_count.max(2 * PAGE_LENGTH), SMALL_PAYLOAD_BYTES),
        ((large_count / 20).max(PAGE_LENGTH), LARGE_PAYLOAD_BYTES),
    ] {
        let group = create_history(fixture, own_id, message_count, byte_count).await?;
        let label = format!("{message_count} × {byte_count} B");
        let offsets = choose_pages(message_count, fixture.scale_count(PAGE_SAMPLE_COUNT));
        let calls = offsets.iter().map(|&after| (group.clone(), build_page_read(after)));
        let (times, pages) = fixture.time_calls(calls.collect()).await?;
        for (page, after) in pages.into_iter().zip(offsets) {
            check_page(&page, own_id, after, PAGE_LENGTH, byte_count)?;
        }
        fixture.record_median(&format!("history page of {PAGE_LENGTH}, {label}"), times.clone())?;
        record_p99(fixture, &format!("history page of {PAGE_LENGTH}, {label}"), times)?;

        let calls = vec![(group, Operation::ReadMessages { after: 0, limit: MAX_PAGE_LENGTH })];
        let answers = measure_pages(fixture, &format!("whole history, {label}"), calls).await?;
        check_page(&answers[0], own_id, 0, message_count, byte_count)?;
    }
    if fixture.kind == InterfaceKind::Cli { measure_tail(fixture, large_count / 2).await } else { Ok(()) }
}

fn record_p99(fixture: &mut Fixture<'_>, feature: &str, times: Vec<Duration>) -> Result<()> {
    fixture.record_time(&format!("{feature}, p99"), find_percentile(times, 99).context("no samples")?);
    Ok(())
}

/// Records the time in which `tail` prints a history, and then the time from a send to its line.
async fn measure_tail(fixture: &mut Fixture<'_>, message_count: usize) -> Result<()> {
    let groups = [create_history(fixture, fixture.setup.peer_id(), message_count, 0).await?];
    let (mut cli, start) = (fixture.create_cli(), Instant::now());
    cli.follow_output(&["tail", groups[0].as_str(), "--after=0"])?;
    let (mut tail, mut checker) = (Interface::Cli(cli.into()), DeliveryChecker::new(fixture, &groups, 0));
    checker.receive_messages(&mut tail, message_count).await?;
    fixture.record_time(&format!("tail, {message_count} × 0 B"), start.elapsed());
    let (mut times, mut rng) = (Vec::new(), SmallRng::seed_from_u64(1));
    for call in build_sends(&groups, fixture.scale_count(TAIL_SAMPLE_COUNT), 0) {
        // The sends must not be in phase with the command's polls.
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..100))).await;
        let start = Instant::now();
        fixture.setup.run_calls(vec![call]).await?;
        checker.receive_messages(&mut tail, 1).await?;
        times.push(start.elapsed());
    }
    fixture.record_median("tail, a new message", times)
}

/// Starts `run_item` for one of `items` per `interval`, whether or not the earlier ones have ended.
async fn run_open_loop<T, R, F: Future<Output = Result<R>>>(
    items: Vec<T>,
    interval: Duration,
    run_item: impl Fn(T) -> F,
) -> Result<Vec<R>> {
    let start = tokio::time::Instant::now();
    let due_items = stream::iter(items.into_iter().zip(0..)).then(|(item, index)| async move {
        tokio::time::sleep_until(start + interval * index).await;
        item
    });
    due_items.map(run_item).buffer_unordered(usize::MAX).try_collect().await
}

/// Records the latency of sends to groups of all shards, alone and while another peer reads.
pub async fn measure_history_load(fixture: &mut Fixture<'_>) -> Result<()> {
    let application = fixture.application.as_ref().context("the application's node is embedded")?;
    let reader_directory = &application.get_data_directory(application.add_node().await?);
    let reader_id = NativeInterface::connect(reader_directory).await?.peer_id();
    let (own_id, message_count) = (fixture.setup.peer_id(), fixture.scale_count(50_000).max(PAGE_LENGTH));
    let history = &create_history(fixture, reader_id, message_count, LARGE_PAYLOAD_BYTES).await?;
    let groups = create_names("load", LOAD_GROUP_COUNT)?;
    create_backlogs(fixture, &groups, 0, 0).await?;
    let round_count = fixture.scale_count(LOAD_SEND_COUNT).div_ceil(LOAD_GROUP_COUNT);
    let (sends, send_interval) = (build_sends(&groups, round_count, SMALL_PAYLOAD_BYTES), Duration::from_millis(1));
    let page_interval = Duration::from_secs_f64((PAGE_LENGTH * LARGE_PAYLOAD_BYTES) as f64 / READ_BYTES_PER_SECOND);
    let page_count = (send_interval * sends.len() as u32).div_duration_f64(page_interval) as usize;
    // The first phase lets the nodes write the history to their segments.
    for (label, page_count) in [(None, 0), (Some("no reader"), 0), (Some("100 MB/s of history reads"), page_count)] {
        let setup = &fixture.setup;
        let sending = run_open_loop(sends.clone(), send_interval, |call| async move {
            let start = Instant::now();
            setup.run_calls(vec![call]).await.map(|_| start.elapsed())
        });
        let (directory, history) = (reader_directory.clone(), history.clone());
        let reading = async move {
            let (reader, history) = (&NativeInterface::connect(&directory).await?, &history);
            let read_page = |after| async move {
                let start = Instant::now();
                let pages = reader.run_calls(vec![(history.clone(), build_page_read(after))]).await?;
                check_page(&pages[0], own_id, after, PAGE_LENGTH, LARGE_PAYLOAD_BYTES).map(|()| start.elapsed())
            };
            run_open_loop(choose_pages(message_count, page_count), page_interval, read_page).await
        };
        // The reader is another application, so it shares no thread with the sender.
        let reading =
            tokio::task::spawn_blocking(|| Builder::new_current_thread().enable_all().build()?.block_on(reading));
        let (times, page_times) = (sending.await?, reading.await??);
        if page_count > 0 {
            record_p99(fixture, "history page at 100 MB/s", page_times)?;
        }
        if let Some(label) = label {
            fixture.record_median(&format!("1000 sends/s beside {label}"), times.clone())?;
            record_p99(fixture, &format!("1000 sends/s beside {label}"), times)?;
        }
    }
    Ok(())
}
