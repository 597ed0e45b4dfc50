//! Reserves a range of TCP ports against the other networks on a machine.
//!
//! The supervisor must be able to bind the TCP ports, so `join` holds one UDP port per block of them. Unlike lock
//! files, those are shared by exactly the processes that share the TCP ports, and are released by any kind of exit.

use std::io;
use std::net::{IpAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use wildgate_node::process_limits::read_ephemeral_ports;

/// Below the ports that Nomad, Kubernetes and Linux allocate by default, from 20000, 30000 and 32768.
const AUTOMATIC_PORTS: Range<u16> = 10_000..20_000;
/// Automatic ranges start at multiples of this, so that little is lost between them.
const PORT_ALIGNMENT: u16 = 16;

pub(crate) struct PortReservation {
    pub base_port: u16,
    _locks: Vec<UdpSocket>,
}

impl PortReservation {
    pub fn reserve_range(address: IpAddr, base_port: u16, port_count: u16) -> Result<Self> {
        let last_port = (base_port.checked_add(port_count - 1)).with_context(|| {
            format!("--base-port is {base_port}; the {port_count} ports from there exceed 65535")
        })?;
        let reserve_ports = || -> io::Result<_> {
            // Ranges overlap only if they have an aligned block in common.
            let blocks = base_port / PORT_ALIGNMENT..=last_port / PORT_ALIGNMENT;
            let locks = blocks.map(|block| UdpSocket::bind((address, block * PORT_ALIGNMENT)));
            let locks = locks.collect::<io::Result<_>>()?;
            (base_port..=last_port).try_for_each(|port| TcpListener::bind((address, port)).map(drop))?;
            Ok(locks)
        };
        let locks = reserve_ports()
            .with_context(|| format!("cannot reserve ports {base_port} to {last_port} on {address}"))?;
        Ok(Self { base_port, _locks: locks })
    }

    /// The search starts at a random port, so that a machine that has rebooted is likely to find its ports free.
    pub fn reserve_any_range(address: IpAddr, port_count: u16) -> Result<Self> {
        let Range { start, end } = AUTOMATIC_PORTS;
        let mut base_ports = Vec::from_iter(
            (start..=end - port_count).step_by(port_count.next_multiple_of(PORT_ALIGNMENT).into()),
        );
        let first_index = rand::random_range(0..base_ports.len());
        base_ports.rotate_left(first_index);
        // While nothing listens on an ephemeral port, as after a reboot, any outgoing connection can take it.
        let ephemeral_ports = read_ephemeral_ports();
        base_ports.sort_by_key(|&port| {
            port <= *ephemeral_ports.end() && port + port_count > *ephemeral_ports.start()
        });
        let mut reservations =
            base_ports.into_iter().map(|base_port| Self::reserve_range(address, base_port, port_count));
        let first_result = reservations.next().expect("the range has room for the ports of 1,000 validators");
        first_result.or_else(|error| reservations.find_map(Result::ok).ok_or(error)).with_context(|| {
            format!("no {port_count} consecutive ports from {start} to {end} are free; set --base-port")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn ranges_of_different_sizes_overlap_neither_each_other_nor_a_listener() {
        let [_, _, high_byte, low_byte] = std::process::id().to_be_bytes();
        let address = Ipv4Addr::new(127, high_byte, low_byte, 251).into();
        let _listener = TcpListener::bind((address, 15_001)).unwrap();
        let (mut used_ports, mut reservations) = (std::collections::BTreeSet::from([15_001]), Vec::new());
        for port_count in [69, 267, 87].into_iter().cycle().take(30) {
            let reservation = PortReservation::reserve_any_range(address, port_count).unwrap();
            assert!((0..port_count).all(|offset| used_ports.insert(reservation.base_port + offset)));
            reservations.push(reservation);
        }
        let base_port = reservations[0].base_port;
        assert!(PortReservation::reserve_range(address, base_port + 68, 69).is_err());
        reservations.clear();
        PortReservation::reserve_range(address, base_port, 69).unwrap();
    }
}
