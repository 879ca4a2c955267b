//! A charter for this crate's unit tests.

use gridlock_protocol::{Charter, Operator, SecretKey, ServerId, Terms};

/// Server `n` has the key of 32 bytes `n`, and the ports 7400 to 7402 of `host`, in which `n` replaces an `N`.
pub fn charter(host: &str) -> Charter {
    let operator = |server: ServerId| {
        let host = host.replace('N', &server.to_string());
        let [address, peer_address, run_address] = [7400, 7401, 7402].map(|port| format!("{host}:{port}"));
        let key = SecretKey::from_bytes(&[server.get(); 32]).public();
        Operator { name: String::new(), key, address, peer_address, run_address }
    };
    Charter::new(Terms::new("Test", "EUR", ServerId::ALL.map(operator).into())).unwrap()
}
