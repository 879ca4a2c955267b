//! A charter with known keys, for this crate's tests and benchmarks.

use std::sync::Arc;

use gridlock_protocol::{Charter, Operator, SecretKey, ServerId, Terms};

/// A server's key in [`charter`]. Everybody knows it.
pub fn key(server: ServerId) -> SecretKey {
    SecretKey::from_bytes(&[server.get(); 32])
}

/// A cooperative whose servers take part in runs at these addresses.
pub fn charter(run_addresses: [String; ServerId::COUNT]) -> Arc<Charter> {
    let operator = |(server, run_address): (ServerId, String)| Operator {
        name: format!("operator {server}"),
        key: key(server).public(),
        address: "localhost:1".into(),
        peer_address: "localhost:1".into(),
        run_address,
    };
    let operators = ServerId::ALL.into_iter().zip(run_addresses).map(operator).collect();
    Arc::new(Charter::new(Terms::new("test", "EUR", operators)).expect("the terms are sound"))
}
