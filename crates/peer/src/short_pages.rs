//! Shortens pages of messages while they fill the send queues, so that every reader gets a part of the link. A reply that the
//! transport refused would be repeated only seconds later, and find the room taken by the readers that were served.

use listcast_group::{MAX_PAGE_BYTES, MessageInfo, Response};

/// Pages have their full size while the queued replies are below the first total, and one message from the second on.
const FULL_PAGE_LIMIT: usize = 16 << 20;
const TOTAL_LIMIT: usize = 42 << 20;

/// Ends `response` early, if it is a page that exceeds its share. `queued_bytes` is the size of all queued frames. Only the
/// replies among them count, so that the backlogs of slow members do not change the pages of others.
pub(crate) fn shorten_page(response: &mut Response, queued_bytes: usize, count_reply_bytes: impl FnOnce() -> usize) {
    if queued_bytes <= FULL_PAGE_LIMIT || !matches!(response, Response::Messages(_) | Response::State(_)) {
        return;
    }
    let room = TOTAL_LIMIT.saturating_sub(count_reply_bytes()) as f32 / (TOTAL_LIMIT - FULL_PAGE_LIMIT) as f32;
    // With the square, hundreds of readers get a page before the room is gone.
    let max_bytes = (MAX_PAGE_BYTES as f32 * room * room) as usize;
    match response {
        Response::Messages(page) => {
            if let Some(last) = truncate_messages(&mut page.messages, max_bytes) {
                page.next_after = Some(last.sequence);
            }
        }
        Response::State(page) => {
            if let Some(last) = truncate_messages(&mut page.entries, max_bytes) {
                page.next_after = last.key.clone();
            }
        }
        _ => {}
    }
}

/// Returns the new last message, if any was removed.
fn truncate_messages(messages: &mut Vec<MessageInfo>, max_bytes: usize) -> Option<&MessageInfo> {
    let mut byte_count = 0;
    let last_index = messages.iter().position(|message| {
        byte_count += message.payload.len();
        byte_count >= max_bytes
    })?;
    (last_index + 1 < messages.len()).then(|| messages.truncate(last_index + 1))?;
    messages.last()
}
