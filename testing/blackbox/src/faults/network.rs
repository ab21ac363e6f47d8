//! Partitions, loss and a small MTU, as nftables rules on the nodes' UDP traffic in the recorder's private network namespace.

use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;

use super::{Fault, Injector};
use crate::cluster::{Node, run_command};

impl Injector<'_> {
    pub(super) async fn disturb_network(&mut self, fault: Fault) -> Result<()> {
        if fault == Fault::Delay {
            return self.delay_datagrams().await;
        }
        let conditions = if fault == Fault::Loss {
            let percentage = self.random.random_range(5..40);
            self.cluster.history.report_fault(format!("lose {percentage}% of the datagrams"));
            vec![format!("numgen random mod 100 < {percentage}")]
        } else {
            let get_ip = |node: &Node| node.lock_process().address.ip();
            let links = self.choose_links(fault);
            let pairs: Vec<_> = links.iter().map(|(from, to)| format!("{} . {}", get_ip(from), get_ip(to))).collect();
            Vec::from_iter((!pairs.is_empty()).then(|| format!("ip saddr . ip daddr {{ {} }}", pairs.join(", "))))
        };
        let rules: String = conditions.iter().map(|condition| format!("meta l4proto udp {condition} drop; ")).collect();
        let table = format!("table ip blackbox {{ chain input {{ type filter hook input priority 0; {rules}}}; }}");
        // The links of 80 nodes exceed the size limit of an argument.
        let table_path = self.cluster.options.log_directory.join("faults.nft");
        std::fs::write(&table_path, table + "\n")?;
        run_command(Command::new("nft").arg("--file").arg(table_path))?;
        self.sleep_randomly(500, 8_000).await;
        self.cluster.history.report_fault("heal the network".into());
        run_command(Command::new("nft").arg("delete table ip blackbox"))
    }

    /// The rule is never removed, so the cluster must recover with it.
    pub(super) fn lower_mtu(&self) -> Result<()> {
        self.cluster.history.report_fault("drop packets above 1280 bytes".into());
        // Otherwise a batch of datagrams crosses the loopback interface as one packet.
        run_command(Command::new("ip").args(["link", "set", "lo", "gso_max_segs", "1"]))?;
        let chain = "chain input { type filter hook input priority 0; meta l4proto udp meta length > 1280 drop; }";
        run_command(Command::new("nft").arg(format!("table ip blackbox_mtu {{ {chain}; }}")))
    }

    /// Returns the directed links to cut.
    fn choose_links(&mut self, fault: Fault) -> Vec<(Arc<Node>, Arc<Node>)> {
        let nodes = self.cluster.get_nodes();
        let side = self.choose_nodes(nodes.len() - 1);
        let is_on_side = |node| side.iter().any(|other| Arc::ptr_eq(other, node));
        let mut links = Vec::new();
        for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            let is_cut = match fault {
                Fault::Partition => is_on_side(from) != is_on_side(to),
                Fault::OneWayPartition => is_on_side(from) && !is_on_side(to),
                _ => !Arc::ptr_eq(from, to) && self.random.random_bool(0.25),
            };
            if is_cut {
                links.push((from.clone(), to.clone()));
            }
        }
        if fault == Fault::PartialPartition {
            let names: Vec<_> = links.iter().map(|(from, to)| format!("{}>{}", from.name, to.name)).collect();
            self.cluster.history.report_fault(format!("cut {}", names.join(" ")));
        } else {
            self.report_step(&format!("{fault:?} of"), &side);
        }
        links
    }
}
