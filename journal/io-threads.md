# Threads for the sockets and the cipher

## When the threads run

`crates/node/src/load.rs` samples the event loop's CPU time every 50 ms, and only while inputs are frequent. The threads start when the loop has run for 70% of
two samples and the process may use several cores. They stop after a second below 20%, or after a second in which the loop has waited for a core a quarter of the time.
