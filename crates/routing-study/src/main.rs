//! Compares the production forwarder with other next-hop rules on the same traffic, and prints Markdown tables.
//!
//! The model has three sites with round trips of 30, 60 and 80 ms, 1 ms inside a site, one peer per host, 100 Mbit/s
//! uplinks, and no loss or processing time. Every rule gets the same sends and the same crashed peers, and a run is a
//! function of its arguments.

mod fleet;
mod schemes;
mod simulation;
mod traffic;
mod upkeep;

use clap::Parser;
use fleet::Fleet;
use listcast_forward::ForwardOptions;
use schemes::{FixedChunks, PrefixRouting, Production, ScribeTrees};
use simulation::{Measurements, simulate_sends};
use traffic::{GroupSend, create_reference_sends, create_uniform_sends};

/// Compares next-hop rules for multicast on a modelled fleet.
#[derive(Parser)]
struct Arguments {
    /// The number of peers.
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u32).range(100..=4_000_000))]
    peers: u32,
    /// The number of sends of the reference workload.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(100..))]
    sends: u32,
    /// The seed of the fleet, the traffic and the crashes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Compares fixed fan-out limits of the production forwarder instead of different rules.
    #[arg(long)]
    sweep_fan_out: bool,
}

fn main() {
    let Arguments { peers, sends, seed, sweep_fan_out } = Arguments::parse();
    let (fleet, send_count) = (Fleet::new(peers, seed), sends as usize);
    let workloads = [
        ("Reference workload", create_reference_sends(&fleet, send_count, seed)),
        ("200 members, 200 B", create_uniform_sends(&fleet, send_count / 100, 200, 200, seed)),
        ("40,000 members, 4 KB", create_uniform_sends(&fleet, 10, 40_000, 4096, seed)),
    ];
    let measure_all = if sweep_fan_out { measure_fan_out_limits } else { measure_rules };
    for (title, sends) in &workloads {
        print_table(title, &measure_all(&fleet, sends, false), &measure_all(&fleet, sends, true));
    }
    if !sweep_fan_out {
        upkeep::print_upkeep(&fleet, send_count, seed);
    }
}

fn measure_rules(fleet: &Fleet, sends: &[GroupSend], has_churn: bool) -> Vec<(String, Measurements)> {
    let mut production = Production::new(fleet, ForwardOptions::default());
    vec![
        ("listcast".into(), simulate_sends(fleet, &mut production, sends, has_churn)),
        ("sender unicast".into(), simulate_sends(fleet, &mut FixedChunks { chunk_length: 1 }, sends, has_churn)),
        ("80-entry chunks".into(), simulate_sends(fleet, &mut FixedChunks { chunk_length: 80 }, sends, has_churn)),
        ("prefix routing".into(), simulate_sends(fleet, &mut PrefixRouting::new(fleet), sends, has_churn)),
        ("Scribe trees".into(), simulate_sends(fleet, &mut ScribeTrees::new(fleet), sends, has_churn)),
    ]
}

fn measure_fan_out_limits(fleet: &Fleet, sends: &[GroupSend], has_churn: bool) -> Vec<(String, Measurements)> {
    let measure_limit = |max_fan_out| {
        let options = ForwardOptions { max_fan_out, max_fan_out_bytes: usize::MAX, ..ForwardOptions::default() };
        (
            format!("fan-out {max_fan_out}"),
            simulate_sends(fleet, &mut Production::new(fleet, options), sends, has_churn),
        )
    };
    [4, 8, 16, 32, 64].map(measure_limit).into()
}

fn print_table(title: &str, stable_rows: &[(String, Measurements)], churn_rows: &[(String, Measurements)]) {
    println!("\n### {title}\n");
    println!(
        "| rule | copies per receiver | bytes per receiver | cross-site copies per send | sender kB | max hops \
         | p50 ms | p99 ms | max ms | churn: p99.9 ms | churn: missed % |"
    );
    println!("|{}", "---|".repeat(11));
    for ((name, stable), (_, churn)) in stable_rows.iter().zip(churn_rows) {
        let (receiver_count, send_count) = (stable.receiver_count as f64, stable.send_count as f64);
        let [median, p99, maximum] = [0.5, 0.99, 1.0].map(|quantile| stable.get_latency_milliseconds(quantile));
        println!(
            "| {name} | {:.2} | {:.0} | {:.1} | {:.1} | {} | {median:.1} | {p99:.1} | {maximum:.1} | {:.1} | {:.3} |",
            stable.copy_count as f64 / receiver_count,
            stable.wire_bytes as f64 / receiver_count,
            stable.cross_site_copy_count as f64 / send_count,
            stable.sender_bytes as f64 / send_count / 1000.0,
            stable.max_hop_count,
            churn.get_latency_milliseconds(0.999),
            100.0 - 100.0 * churn.delivery_microseconds.len() as f64 / churn.receiver_count as f64,
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rule_reaches_every_receiver_and_production_needs_the_fewest_cross_site_copies() {
        let fleet = Fleet::new(5000, 1);
        let mut sends = create_reference_sends(&fleet, 500, 1);
        sends.extend(create_uniform_sends(&fleet, 1, 2000, 4096, 1));
        let rows = measure_rules(&fleet, &sends, false);
        let (_, production) = &rows[0];
        assert_eq!(production.copy_count, production.receiver_count);
        for (name, measurements) in &rows {
            assert_eq!(measurements.delivery_microseconds.len() as u64, measurements.receiver_count, "{name}");
            assert!(production.cross_site_copy_count <= measurements.cross_site_copy_count, "{name}");
        }
    }
}
