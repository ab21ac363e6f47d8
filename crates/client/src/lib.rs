//! A client of a node's local API, over the binary WebSocket subprotocol.
//!
//! Invariants:
//! - Operations on one group take effect in call order, at most once, also across reconnects and node restarts.
//! - Every operation ends within its timeout. An operation that may have taken effect is never reported as refused.
//! - A subscription returns each event once and in order. After a reconnect it resumes behind the last event that
//!   the application received.
//! - An application that stops receiving events delays none of its operations, and buffers a bounded amount.
//!
//! ```no_run
//! use listcast_client::{Client, ClientOptions, Event, SubscribeOptions};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(ClientOptions::from_data_directory("node-0")).await?;
//! let room = "room".parse()?;
//! client.create_group(&room, vec![client.peer_id()], true).await?;
//! client.send(&room, "hello").await?;
//!
//! let mut subscription = client.subscribe(SubscribeOptions::default()).await?;
//! loop {
//!     let event = subscription.recv().await?;
//!     if let Event::Message { payload, .. } = &event {
//!         println!("{payload:?}");
//!     }
//!     client.ack_message(&event);
//! }
//! # }
//! ```

mod acks;
mod calls;
mod client;
mod clock;
mod connect;
mod driver;
mod inbox;
mod liveness;
mod options;
mod progress;
mod socket;
mod state;
mod subscription;

pub use client::Client;
pub use connect::ConnectError;
pub use listcast_auth::Role;
pub use listcast_frames::json::{TraceBody, TraceHopBody};
pub use listcast_group::{
    BacklogHolder, CreateOptions, ErrorCode, Event, GapReason, GroupInfo, GroupName, GroupOrder, GroupPage, GroupQuery,
    GroupSettings, GroupSummary, GroupUpdate, MemberInfo, MemberPage, MessageInfo, MessagePage, Operation,
    OperationError, Outcome, Receipts, Response, SendOptions, Sequence, StatePage, SubscribeOptions, UnreadCount,
};
pub use listcast_wire::PeerId;
pub use options::{ClientOptions, Credentials};
pub use state::{ConnectionState, State};
pub use subscription::Subscription;
