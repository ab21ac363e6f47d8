//! The size and shape of the simulated fleet.

/// The size and shape of the simulated fleet, and its regular traffic.
#[derive(Clone, Debug, clap::Args)]
pub struct FleetOptions {
    /// The number of peers.
    #[arg(long = "peers", global = true, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(8..=1 << 21))]
    pub peer_count: u32,
    /// The number of groups of the reference workload.
    #[arg(long = "groups", global = true, default_value_t = 20_000)]
    pub group_count: u32,
    /// The sends per second to those groups.
    #[arg(long = "rate", global = true, default_value_t = 3333.0)]
    pub send_rate: f64,
    /// The number of sites. The round trips between them are 30, 60 and 80 ms.
    #[arg(long = "sites", global = true, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=3))]
    pub site_count: u32,
    /// The number of hosts. The default is one per 150 peers, and enough for five replicas after the loss of a site.
    #[arg(long = "hosts", global = true, value_parser = clap::value_parser!(u32).range(1..))]
    pub host_count: Option<u32>,
    /// The seed of all randomness.
    #[arg(long, global = true, default_value_t = 1)]
    pub seed: u64,
    /// Shards split until there is one for this many peers.
    #[arg(long, global = true, default_value_t = listcast_directory::ClusterSettings::default().peers_per_shard)]
    pub peers_per_shard: u32,
}

impl FleetOptions {
    /// Returns the number of hosts.
    pub fn get_host_count(&self) -> u32 {
        self.host_count.unwrap_or(self.peer_count.div_ceil(150).max(9))
    }

    /// Returns the site of `peer`.
    pub fn get_site(&self, peer: u32) -> u32 {
        self.get_host(peer) % self.site_count
    }

    /// Returns the host of `peer`.
    pub fn get_host(&self, peer: u32) -> u32 {
        peer % self.get_host_count()
    }
}
