//! A game session in which each player embeds a node: no daemon, no API socket and no game server logic.
//!
//! The players race for the cells of a board, and the first claim of a cell wins. Every member receives a group's
//! messages in the same order, so each player computes the same board without a referee. One player crashes during the
//! game, and catches up after its restart.

use anyhow::{Result, bail, ensure};
use listcast_node::{
    ClusterSettings, Event, GroupName, InitOptions, Node, NodeOptions, PeerId, SubscribeOptions, init_cluster,
};
use std::{collections::BTreeMap, path::Path};

const PLAYER_NAMES: [&str; 3] = ["ada", "bob", "cyd"];
const CELL_COUNT: u8 = 24;

/// The owner of each claimed cell.
type Board = BTreeMap<u8, PeerId>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let storage_node = start_storage_node(directory.path()).await?;
    let start_player = |name| start_player_node(directory.path(), name, &storage_node);
    let [ada, bob, cyd] = PLAYER_NAMES.map(start_player);
    let (ada, bob, cyd) = tokio::try_join!(ada, bob, cyd)?;
    let peer_ids = [&ada, &bob, &cyd].map(Node::peer_id);

    let game: GroupName = "game-1".parse()?;
    ada.create_group(&game, peer_ids.to_vec(), false).await?;
    let half = CELL_COUNT / 2;
    tokio::try_join!(
        claim_cells(&ada, &game, 0..half),
        claim_cells(&bob, &game, (0..half).rev()),
        claim_cells(&cyd, &game, (half / 2..half).chain(0..half / 2)),
    )?;
    println!("3 players claimed the first {half} cells");

    cyd.abort().await?;
    tokio::try_join!(claim_cells(&ada, &game, half..CELL_COUNT), claim_cells(&bob, &game, (half..CELL_COUNT).rev()))?;
    println!("cyd crashed, and 2 players claimed the other {half} cells");
    let cyd = start_player("cyd").await?;
    let claim_count = ada.delete_group(&game).await?;
    println!("cyd restarted, and the game ended after {claim_count} claims");

    let mut boards = Vec::new();
    for (name, node) in PLAYER_NAMES.into_iter().zip([ada, bob, cyd]) {
        let board = replay_game(&node).await?;
        let get_initial =
            |owner| peer_ids.iter().position(|id| id == owner).map_or("?", |index| &PLAYER_NAMES[index][..1]);
        println!("{name} sees {}", board.values().map(get_initial).collect::<String>());
        boards.push(board);
        node.shutdown().await?;
    }
    ensure!(boards.iter().all(|board| *board == boards[0]), "the players' boards differ");
    println!("all boards are equal");
    Ok(storage_node.abort().await?)
}

/// Starts a cluster of one node. In production, this is a fleet of `listcast node` processes.
async fn start_storage_node(directory: &Path) -> Result<Node> {
    let options = NodeOptions::new(directory.join("storage"), directory.join("secret"), "127.0.0.1:0".parse()?);
    init_cluster(InitOptions {
        data_directory: options.data_directory.clone(),
        secret_file: options.secret_file.clone(),
        settings: ClusterSettings { replica_count: 1, write_quorum: 1, ..ClusterSettings::default() },
    })?;
    start_node(options).await
}

/// Starts a node that stores no shard. Its data directory keeps its identity across restarts.
async fn start_player_node(directory: &Path, name: &str, seed: &Node) -> Result<Node> {
    let options = NodeOptions::new(directory.join(name), directory.join("secret"), "127.0.0.1:0".parse()?);
    start_node(NodeOptions { seeds: vec![seed.local_address().to_string()], is_storage: false, ..options }).await
}

async fn start_node(options: NodeOptions) -> Result<Node> {
    let node = Node::start(options).await?;
    node.wait_until_ready().await?;
    Ok(node)
}

async fn claim_cells(node: &Node, game: &GroupName, cells: impl Iterator<Item = u8>) -> Result<()> {
    for cell in cells {
        node.send(game, vec![cell]).await?;
    }
    Ok(())
}

/// Applies the claims until the group is deleted. It acknowledges only then, so a crashed player can replay the game.
async fn replay_game(node: &Node) -> Result<Board> {
    let mut subscription = node.subscribe(SubscribeOptions::default()).await?;
    let mut board = Board::new();
    loop {
        match subscription.recv().await? {
            Event::Message { sender, payload, .. } => {
                if let [cell @ ..CELL_COUNT] = payload[..] {
                    board.entry(cell).or_insert(sender);
                }
            }
            Event::Left { group, last_sequence, .. } => {
                node.ack_durably(&group, last_sequence).await?;
                return Ok(board);
            }
            Event::Gap { first_sequence, last_sequence, .. } => {
                bail!("the claims {first_sequence} to {last_sequence} are no longer stored")
            }
            Event::Joined { .. } | Event::LongAbsence | Event::Transient { .. } => {}
        }
    }
}
