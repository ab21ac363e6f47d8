//! Shortens pages of messages while they fill the send queues, so that every reader gets a part of the link. A reply that the
//! transport refused would be repeated only seconds later, and find the room taken by the readers that were served.

use listcast_group::{MAX_PAGE_BYTES, MessageInfo, Response};
use std::time::Duration;

/// Pages have their full size while the queued replies are below the first total, and one message from the second on.
const FULL_PAGE_LIMIT: usize = 16 << 20;
const TOTAL_LIMIT: usize = 42 << 20;
/// A smaller page is never shortened, so that a small state or history stays one page.
const MIN_PAGE_BYTES: usize = 32 << 10;
/// A page arrives within the default timeout even if further readers reduce the rate of its link to a fifth.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(2);

/// Returns whether a page of `page_bytes` is over twice of what [`shorten_page`] would leave for its link.
pub(crate) fn exceeds_link(page_bytes: usize, estimate_spare_bytes: impl FnOnce(Duration) -> Option<usize>) -> bool {
    page_bytes > MIN_PAGE_BYTES
        && estimate_spare_bytes(MAX_TRANSFER_DURATION).is_some_and(|spare_bytes| page_bytes / 2 > spare_bytes)
}

/// Ends `response` early, if it is a page that exceeds its share. `queued_bytes` is the size of all queued frames. Only the
/// replies among them count, so that the backlogs of slow members do not change the pages of others.
/// `estimate_spare_bytes` returns what the reader's link can still carry in a given time, if that is known.
pub(crate) fn shorten_page(
    response: &mut Response,
    queued_bytes: usize,
    count_reply_bytes: impl FnOnce() -> usize,
    estimate_spare_bytes: impl FnOnce(Duration) -> Option<usize>,
) {
    if !matches!(response, Response::Messages(_) | Response::State(_)) {
        return;
    }
    let reply_bytes = if queued_bytes <= FULL_PAGE_LIMIT { 0 } else { count_reply_bytes() };
    let room = TOTAL_LIMIT.saturating_sub(reply_bytes) as f32 / (TOTAL_LIMIT - FULL_PAGE_LIMIT) as f32;
    // With the square, hundreds of readers get a page before the room is gone.
    let share_bytes = (MAX_PAGE_BYTES as f32 * room * room) as usize;
    let max_bytes = share_bytes.min(estimate_spare_bytes(MAX_TRANSFER_DURATION).unwrap_or(usize::MAX));
    match response {
        Response::Messages(page) => {
            let (old_length, is_backward) = (page.messages.len(), page.is_backward);
            let reverse_if_backward = |messages: &mut [MessageInfo]| is_backward.then(|| messages.reverse());
            reverse_if_backward(&mut page.messages);
            if let Some(last) = truncate_messages(&mut page.messages, max_bytes) {
                *(if is_backward { &mut page.next_before } else { &mut page.next_after }) = Some(last.sequence);
            }
            reverse_if_backward(&mut page.messages);
            page.remaining_count.iter_mut().for_each(|count| *count += (old_length - page.messages.len()) as u64);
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
    if messages.iter().map(|message| message.payload.len()).sum::<usize>() <= MIN_PAGE_BYTES {
        return None;
    }
    let mut byte_count = 0;
    let last_index = messages.iter().position(|message| {
        byte_count += message.payload.len();
        byte_count >= max_bytes
    })?;
    (last_index + 1 < messages.len()).then(|| messages.truncate(last_index + 1))?;
    messages.last()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortened_backward_page_keeps_its_newest_messages() {
        let create_message =
            |sequence| MessageInfo { sequence, payload: vec![0; 32 << 10].into(), ..Default::default() };
        let messages = (5..=9).map(create_message).collect();
        let page =
            listcast_group::MessagePage { messages, is_backward: true, remaining_count: Some(4), ..Default::default() };
        let mut response = Response::Messages(page.into());
        shorten_page(&mut response, 0, || 0, |_| Some(64 << 10));
        let Response::Messages(page) = response else { panic!("the response has changed its variant") };
        assert_eq!(page.messages, [8, 9].map(create_message));
        assert_eq!((page.next_after, page.next_before, page.remaining_count), (None, Some(8), Some(7)));
    }

    #[test]
    fn small_page_is_never_shortened() {
        let message = MessageInfo { sequence: 1, payload: vec![0; 4096].into(), ..Default::default() };
        assert_eq!(
            [8, 9].map(|count| truncate_messages(&mut vec![message.clone(); count], 0).is_some()),
            [false, true]
        );
    }
}
