//! Datagrams from a sender without the cluster secret, which must cause no event, reply or link.
#![no_main]

use listcast_fuzz::harness::get_address;
use listcast_fuzz::{create_context, get_endpoint};
use listcast_transport::{ClusterSecret, Identity, Transport};
use listcast_wire::Time;
use std::cell::RefCell;

thread_local! {
    static TRANSPORT: RefCell<Transport> =
        Transport::new(Identity::from_seed([0; 32]), ClusterSecret::from_bytes(b"the cluster secret"), [0; 32]).into();
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TRANSPORT.with_borrow_mut(|transport| {
        let directory = Some(create_context(Time(0)).directory);
        transport.set_local_endpoint(get_endpoint(0));
        assert!(transport.handle_datagram(Time(0), directory, get_address(1), &mut input.to_vec()).is_none());
        assert!(transport.poll_event().is_none() && transport.statistics().neighbor_count == 0);
        assert!(transport.poll_transmit(Time(0), directory, &mut Vec::new()).is_none());
    });
});
