//! Measures a running MQTT broker: persistent sessions in groups of six, 200 bytes at QoS 1. `run` beside it starts one.

mod device;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use device::{GROUP_SIZE, Run, run_device};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, net::SocketAddr, path::PathBuf, sync::Arc};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::{task::JoinSet, time::sleep};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_CONNECT_COUNT: usize = 64;

#[derive(Parser)]
struct Arguments {
    /// The MQTT address of each node
    #[arg(long, required = true, value_delimiter = ',')]
    addresses: Vec<SocketAddr>,
    /// The process ID of each node
    #[arg(long, required = true, value_delimiter = ',')]
    process_ids: Vec<i32>,
    /// Use TLS, and trust this certificate
    #[arg(long)]
    ca_file: Option<PathBuf>,
    /// The number of groups
    #[arg(long, default_value_t = 1000)]
    groups: usize,
    /// Publications per second; a tenth of the groups gets half of them
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    /// The seconds of the load
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    /// Connect all devices to the first node, kill it, and time their resumes and one message of each
    #[arg(long)]
    failover: bool,
}

/// Returns the CPU seconds and the anonymous resident KiB of all nodes.
fn read_usage(process_ids: &[i32]) -> Result<(f64, f64)> {
    let (mut tick_count, mut memory_kib) = (0.0, 0.0);
    for id in process_ids {
        let statistics = fs::read_to_string(format!("/proc/{id}/stat"))?;
        for ticks in statistics.rsplit_once(") ").context("no name")?.1.split(' ').skip(11).take(2) {
            tick_count += ticks.parse::<f64>()?;
        }
        let status = fs::read_to_string(format!("/proc/{id}/status"))?;
        let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        memory_kib += value.context("no RssAnon")?.trim().parse::<f64>()?;
    }
    Ok((tick_count / rustix::param::clock_ticks_per_second() as f64, memory_kib))
}

async fn wait_for_count(counter: &AtomicU64, expected_count: usize, subject: &str) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while counter.load(Relaxed) < expected_count as u64 {
        ensure!(Instant::now() < deadline, "{counter:?} of {expected_count} {subject} after {WAIT_TIMEOUT:?}");
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

async fn measure_load(arguments: &Arguments, run: &Run, devices: &[UnboundedSender<Instant>]) -> Result<()> {
    let (start, (start_seconds, _)) = (Instant::now(), read_usage(&arguments.process_ids)?);
    let (send_count, mut random) = (arguments.rate * arguments.seconds, StdRng::seed_from_u64(1));
    for index in 0..send_count {
        let due_time = start + Duration::from_secs(1) * index / arguments.rate;
        if due_time > Instant::now() {
            tokio::time::sleep_until(due_time.into()).await;
        }
        let busy_count = devices.len() / 10;
        let range = if random.random() { 0..busy_count } else { busy_count..devices.len() };
        devices[random.random_range(range)].send(due_time)?;
    }
    let delivery_count = send_count as usize * GROUP_SIZE;
    wait_for_count(&run.delivery_count, delivery_count, "deliveries").await?;
    let duration = start.elapsed();
    // The last acks are saved meanwhile.
    sleep(Duration::from_millis(500)).await;
    let rate = delivery_count as f64 / (read_usage(&arguments.process_ids)?.0 - start_seconds);
    let mut latencies = run.latencies.lock().expect("no holder panics");
    latencies.sort_unstable();
    let [median, tail] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("{rate:.0} deliveries per CPU-second, in {duration:.1?}; p50 {median:.1?}, p99 {tail:.1?}");
    Ok(())
}

async fn measure_failover(arguments: &Arguments, run: &Run, device_count: usize) -> Result<()> {
    kill_process(Pid::from_raw(arguments.process_ids[0]).context("the process ID is 0")?, Signal::KILL)?;
    let start = Instant::now();
    wait_for_count(&run.resumed_count, device_count, "resumes").await?;
    let resume_duration = start.elapsed();
    wait_for_count(&run.delivery_count, device_count * GROUP_SIZE, "deliveries").await?;
    println!("resumed in {resume_duration:.2?}, all delivered in {:.2?}", start.elapsed());
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (arguments, maximum) = (Arguments::parse(), getrlimit(Resource::Nofile).maximum);
    ensure!(
        arguments.groups >= 10 && arguments.rate * arguments.seconds > 0,
        "it needs 10 groups, a rate and a duration"
    );
    ensure!(!arguments.failover || arguments.addresses.len() > 1, "--failover needs two addresses");
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let run = Arc::new(Run {
        addresses: arguments.addresses.clone(),
        tls_config: arguments
            .ca_file
            .as_deref()
            .map(|path| listcast_tls::create_client_config(Some(path)))
            .transpose()?,
        is_failover: arguments.failover,
        start_time: Instant::now(),
        connect_permits: tokio::sync::Semaphore::new(CONCURRENT_CONNECT_COUNT),
        subscribed_count: 0.into(),
        resumed_count: 0.into(),
        delivery_count: 0.into(),
        latencies: Default::default(),
    });
    let (device_count, (_, start_kib)) = (arguments.groups * GROUP_SIZE, read_usage(&arguments.process_ids)?);
    let mut tasks = JoinSet::new();
    let devices = Vec::from_iter((0..device_count).map(|index| {
        let (sender, requests) = unbounded_channel();
        tasks.spawn(run_device(run.clone(), index, requests));
        sender
    }));
    let measurement = async {
        wait_for_count(&run.subscribed_count, device_count, "subscriptions").await?;
        sleep(Duration::from_secs(1)).await;
        let device_kib = (read_usage(&arguments.process_ids)?.1 - start_kib) / device_count as f64;
        print!("{device_count} devices, {device_kib:.1} KiB each; ");
        match arguments.failover {
            true => measure_failover(&arguments, &run, device_count).await,
            false => measure_load(&arguments, &run, &devices).await,
        }
    };
    tokio::select! {
        result = measurement => result,
        Some(result) = tasks.join_next() => result?,
    }
}
