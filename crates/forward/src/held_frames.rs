//! Frames that wait for a newer directory.

use crate::frame::Header;
use bytes::Bytes;
use listcast_wire::{DestinationSet, DirectoryVersion, Time};

/// A frame whose list cannot be interpreted yet. It has been delivered locally if that was due.
#[derive(Debug)]
pub(crate) struct HeldFrame {
    pub(crate) header: Header,
    pub(crate) destinations: DestinationSet,
    pub(crate) body: Bytes,
    pub(crate) deadline: Time,
}

impl HeldFrame {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.destinations.indexes()) + self.body.len()
    }
}

/// Held frames in order of arrival, and so of deadline.
#[derive(Debug, Default)]
pub(crate) struct HeldFrames {
    frames: Vec<HeldFrame>,
    memory_bytes: usize,
}

impl HeldFrames {
    /// Returns false, and drops `frame`, if it would exceed `max_bytes`.
    pub(crate) fn insert_frame(&mut self, frame: HeldFrame, max_bytes: usize) -> bool {
        let memory_bytes = self.memory_bytes + frame.get_memory_bytes();
        if memory_bytes <= max_bytes {
            self.memory_bytes = memory_bytes;
            self.frames.push(frame);
        }
        memory_bytes <= max_bytes
    }

    pub(crate) fn is_waiting_for(&self, version: DirectoryVersion) -> bool {
        self.frames.iter().rev().any(|frame| frame.destinations.version() >= version)
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Time> {
        self.frames.first().map(|frame| frame.deadline)
    }

    pub(crate) fn take_frames(&mut self, predicate: impl Fn(&HeldFrame) -> bool) -> Vec<HeldFrame> {
        let taken_frames: Vec<_> = self.frames.extract_if(.., |frame| predicate(frame)).collect();
        self.memory_bytes -= taken_frames.iter().map(HeldFrame::get_memory_bytes).sum::<usize>();
        if self.frames.is_empty() {
            self.frames = Vec::new();
        }
        taken_frames
    }
}
