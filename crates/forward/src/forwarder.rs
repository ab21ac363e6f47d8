//! The forwarder's interface and the handling of received frames.

mod cluster_wide;
mod fan_out;
mod reroute;

use crate::arrivals::Arrivals;
use crate::frame::{
    DataFrame, Frame, Header, MAX_HOP_COUNT, Route, TraceReport, TraceTag, decode_frame, encode_report,
};
use crate::held_frames::{HeldFrame, HeldFrames};
use crate::late_hops::LateHops;
use crate::retry_budget::RetryBudget;
use crate::suspects::Suspects;
use crate::trace::TraceCollector;
use crate::{ForwardOptions, ForwardOutput, ForwardStatistics, TooManyTraces, TraceId};
use fan_out::{Payload, resolve_destinations};
use listcast_directory::Context;
use listcast_wire::{DestinationSet, Endpoint, Lane, Time};
use std::collections::VecDeque;

/// One peer's multicast forwarding. A new or restarted forwarder needs no set-up beyond a directory.
#[derive(Debug)]
pub struct Forwarder {
    /// What the local peer reports as [`crate::TraceHop::has_subscriber`].
    pub has_subscriber: bool,
    /// The start of what it reports as [`crate::TraceHop::subscriber_lag_ms`].
    pub oldest_unacknowledged_time: Option<Time>,
    /// The size of the bodies that [`Self::handle_frame`] has returned since the caller reset this.
    pub delivered_bytes: usize,
    channel_tag: u8,
    options: ForwardOptions,
    random_seed: u64,
    outputs: VecDeque<ForwardOutput>,
    /// The branches of one multicast to all peers that are not due yet, in order of time.
    paced_outputs: VecDeque<(Time, ForwardOutput)>,
    held_frames: HeldFrames,
    suspects: Suspects,
    late_hops: LateHops,
    arrivals: Arrivals,
    retry_budget: RetryBudget,
    traces: TraceCollector,
    statistics: ForwardStatistics,
}

impl Forwarder {
    /// Creates a forwarder with the default options. Its frames start with `channel_tag`.
    pub fn new(channel_tag: u8, random_seed: u64) -> Self {
        Self::with_options(channel_tag, random_seed, ForwardOptions::default())
    }

    /// Creates a forwarder with `options`.
    pub fn with_options(channel_tag: u8, random_seed: u64, options: ForwardOptions) -> Self {
        Self {
            channel_tag,
            options,
            random_seed,
            outputs: VecDeque::new(),
            paced_outputs: VecDeque::new(),
            held_frames: HeldFrames::default(),
            suspects: Suspects::default(),
            late_hops: LateHops::default(),
            arrivals: Arrivals::default(),
            retry_budget: RetryBudget::default(),
            has_subscriber: false,
            oldest_unacknowledged_time: None,
            delivered_bytes: 0,
            traces: TraceCollector::default(),
            statistics: ForwardStatistics::default(),
        }
    }

    /// Sends `body` to the other live peers in `destinations`, and returns whether the local peer is a destination too.
    pub fn send_multicast(
        &mut self,
        context: &Context,
        destinations: &DestinationSet,
        lane: Lane,
        body: &[u8],
    ) -> bool {
        self.statistics.originated_count += 1;
        self.forward_or_hold(context, None, self.create_header(lane), destinations, body);
        let is_destination = is_local_listed(context, destinations);
        self.statistics.delivered_count += u64::from(is_destination);
        is_destination
    }

    /// Sends a frame with `body_length` bytes of padding along the paths of a multicast to `destinations`. Nothing is
    /// delivered; each hop reports back. [`ForwardOutput::TraceCompleted`] follows within 3 s.
    pub fn start_trace(
        &mut self,
        context: &Context,
        destinations: &DestinationSet,
        body_length: u16,
    ) -> Result<TraceId, TooManyTraces> {
        let live_destinations = resolve_destinations(context, destinations).map(|location| location.endpoint);
        let trace_id = self.traces.start_trace(context.now, context.local, live_destinations.collect())?;
        let trace = Some(TraceTag { origin: context.local, trace_id });
        let header = Header { trace, ..self.create_header(Lane::Data) };
        self.forward_or_hold(context, None, header, destinations, &vec![0; body_length.into()]);
        self.complete_traces(context.now);
        Ok(trace_id)
    }

    /// Handles a frame from the neighbor `from`. `frame` includes the channel tag. Returns the body of a
    /// [`Self::send_multicast`] whose destinations include the local peer.
    pub fn handle_frame<'a>(&mut self, context: &Context, from: Endpoint, frame: &'a [u8]) -> Option<&'a [u8]> {
        self.statistics.received_frame_count += 1;
        let body = match decode_frame(self.channel_tag, frame) {
            Some(Frame::Data(DataFrame {
                header: Header { trace: None, is_cluster_wide: false, .. },
                route: Route::Direct,
                body,
            })) => Some(body),
            Some(Frame::Data(frame)) => self.relay_frame(context, from, &frame).then_some(frame.body),
            Some(Frame::Report(report, lag_ms)) => {
                self.traces.record_report(context.now, from, report, lag_ms);
                self.complete_traces(context.now);
                None
            }
            None => {
                self.statistics.malformed_frame_count += 1;
                tracing::debug!(?from, frame_length = frame.len(), "dropped a malformed multicast frame");
                None
            }
        };
        self.statistics.delivered_count += u64::from(body.is_some());
        self.delivered_bytes += body.map_or(0, <[u8]>::len);
        body
    }

    /// Forwards the held frames that the directory is now new enough for. Call it after every directory change.
    pub fn handle_directory_update(&mut self, context: &Context) {
        let version = context.directory.version();
        self.arrivals.record_version(context.now, version);
        for frame in self.held_frames.take_frames(|frame| frame.destinations.version() <= version) {
            self.forward_or_hold(context, None, frame.header, &frame.destinations, &frame.body);
        }
    }

    /// Sends paced frames, drops expired held frames and ends expired traces. It may be called at any time.
    pub fn handle_timeout(&mut self, now: Time) {
        if self.poll_timeout().is_some_and(|deadline| deadline <= now) {
            while let Some((_, output)) = self.paced_outputs.pop_front_if(|(time, _)| *time <= now) {
                self.outputs.push_back(output);
            }
            let expired_frames = self.held_frames.take_frames(|frame| frame.deadline <= now);
            self.statistics.stale_directory_drop_count += expired_frames.len() as u64;
            self.complete_traces(now);
        }
    }

    /// Returns the actions that [`Self::poll_output`] has yet to return.
    pub fn get_outputs(&self) -> &VecDeque<ForwardOutput> {
        &self.outputs
    }

    /// Returns the next action. Each input adds a number that the fan-out limit bounds.
    #[inline]
    pub fn poll_output(&mut self) -> Option<ForwardOutput> {
        const RETAINED_CAPACITY: usize = 16;
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(RETAINED_CAPACITY);
        }
        output
    }

    /// Returns when [`Self::handle_timeout`] is due, or `None` unless a frame is paced or held or a trace is running.
    pub fn poll_timeout(&self) -> Option<Time> {
        let paced_time = self.paced_outputs.front().map(|(time, _)| *time);
        [paced_time, self.held_frames.get_next_deadline(), self.traces.get_next_deadline()].into_iter().flatten().min()
    }

    /// The counters.
    pub fn statistics(&self) -> &ForwardStatistics {
        &self.statistics
    }

    fn create_header(&self, lane: Lane) -> Header {
        Header {
            lane,
            hop_count: 0,
            remaining_retries: self.options.max_retry_count,
            trace: None,
            is_cluster_wide: false,
        }
    }

    /// Passes `frame` on, and returns whether its body is also for the caller of [`Self::handle_frame`].
    #[inline(never)]
    fn relay_frame(&mut self, context: &Context, from: Endpoint, frame: &DataFrame) -> bool {
        let &DataFrame { header, ref route, body } = frame;
        let is_destination = match route {
            Route::Direct => true,
            Route::List(destinations) => is_local_listed(context, destinations),
        };
        self.report_trace_hop(context, from, frame, is_destination);
        // This comes first, because the body usually brings the directory version for which the list is held.
        if header.is_cluster_wide {
            self.statistics.delivered_count += 1;
            self.statistics.cluster_wide_count += 1;
            self.outputs.push_back(ForwardOutput::DeliverClusterWide { from, body: body.to_vec().into() });
        }
        match route {
            Route::Direct => {}
            Route::List(destinations) => self.forward_or_hold(context, Some(from), header, destinations, body),
        }
        is_destination && header.trace.is_none() && !header.is_cluster_wide
    }

    fn forward_or_hold(
        &mut self,
        context: &Context,
        from: Option<Endpoint>,
        header: Header,
        destinations: &DestinationSet,
        body: &[u8],
    ) {
        let version = destinations.version();
        if version <= context.directory.version() {
            if let Some(payload) = self.create_payload(header, body) {
                self.fan_out_list(context, &payload, destinations);
            }
            return;
        }
        if !self.held_frames.is_waiting_for(version) {
            self.outputs.push_back(ForwardOutput::NeedDirectory { from, version });
        }
        let deadline = context.now + self.options.hold_timeout;
        let frame = HeldFrame { header, destinations: destinations.clone(), body: body.to_vec().into(), deadline };
        if self.held_frames.insert_frame(frame, self.options.max_held_bytes) {
            self.statistics.held_frame_count += 1;
        } else {
            self.statistics.stale_directory_drop_count += 1;
        }
    }

    /// Returns the payload of the next hop, or `None` at the hop limit.
    fn create_payload<'a>(&mut self, header: Header, body: &'a [u8]) -> Option<Payload<'a>> {
        if header.hop_count >= self.options.hop_limit.min(MAX_HOP_COUNT) {
            self.statistics.hop_limit_drop_count += 1;
            return None;
        }
        Some(Payload::new(Header { hop_count: header.hop_count + 1, ..header }, body))
    }

    fn report_trace_hop(&mut self, context: &Context, parent: Endpoint, frame: &DataFrame, is_destination: bool) {
        let Some(TraceTag { origin, trace_id }) = frame.header.trace else { return };
        let destination_count = match &frame.route {
            Route::List(destinations) => destinations.indexes().len() as u32,
            Route::Direct => 1,
        };
        let (hop_count, has_subscriber) = (frame.header.hop_count, self.has_subscriber);
        let report = TraceReport { trace_id, parent, hop_count, destination_count, is_destination, has_subscriber };
        let lag_ms = self.oldest_unacknowledged_time.map_or(0, |time| (context.now - time).as_millis() as u64);
        let lag_ms = context.directory.is_version_5_active().then_some(lag_ms);
        self.emit_frame(context, origin, Lane::Data, encode_report(self.channel_tag, &report, lag_ms));
    }

    fn complete_traces(&mut self, now: Time) {
        let traces = self.traces.take_completed_traces(now);
        self.outputs.extend(traces.map(|trace| ForwardOutput::TraceCompleted(Box::new(trace))));
    }
}

/// This needs no directory, so a peer that is behind delivers at once and holds only the other destinations.
fn is_local_listed(context: &Context, destinations: &DestinationSet) -> bool {
    context.local.incarnation <= destinations.version()
        && destinations.indexes().binary_search(&context.local.index).is_ok()
}
