//! The public interface, tested from outside against real node processes.

mod client;
mod commands;
mod connections;
mod group_features;
mod http;
mod http_limits;
mod pipelines;
mod positions;
mod shared_subscriptions;
mod startup;
mod support;
mod team_rights;
mod teams;
mod tokens;
mod websocket;
