//! These judge addresses, and call none.

use super::*;
use crate::{names::tests::pin, testing::charter};

const CALLER: ServerId = ServerId::ALL[0];
const LIAR: ServerId = ServerId::ALL[6];

fn listing(networks: &[&str]) -> PrivateNetworks {
    PrivateNetworks(Some(networks.iter().map(|it| it.parse().unwrap()).collect()))
}

async fn is_called(destination: Destination) -> bool {
    destination
        .look_up()
        .await
        .inspect_err(|error| assert_eq!(error.kind(), ErrorKind::PermissionDenied))
        .is_ok()
}

#[tokio::test]
async fn no_spelling_of_a_private_address_passes_for_a_worker() {
    let hosts = "127.0.0.1 127.9.9.9 0.0.0.0 10.1.2.3 172.31.0.1 192.168.1.1 100.100.0.1 169.254.0.1 224.0.0.1 \
        255.255.255.255 [::] [::1] [fe80::1] [fd00::1] [ff02::1] [::ffff:10.0.0.1] [::10.0.0.1] [64:ff9b::a00:1] \
        [2002:a00:1::1]";
    let charter = charter("192.0.2.N");
    for host in hosts.split_whitespace() {
        let worker = PrivateNetworks::default().worker(&charter, CALLER, LIAR, &format!("{host}:80"));
        assert!(!is_called(worker).await, "{host}");
    }
    for public in ["203.0.113.9", "172.32.0.1", "2001:db8::1", "64:ff9b::cb00:7109"] {
        assert!(!is_private(public.parse().unwrap()), "{public}");
    }
}

#[tokio::test]
async fn a_name_is_judged_by_each_address_that_it_stands_for() {
    let [private, public] = ["10.1.2.3:7401", "203.0.113.9:7401"].map(|it| it.parse().unwrap());
    pin("private.invalid:7401", &[private]);
    pin("both.invalid:7401", &[private, public]);
    let unset = PrivateNetworks::default();
    assert!(!is_called(unset.server("private.invalid:7401")).await);
    assert!(!is_called(unset.worker(&charter("192.0.2.N"), CALLER, LIAR, "private.invalid:7401")).await);
    assert_eq!(unset.server("both.invalid:7401").look_up().await.unwrap(), [public]);
    assert!(is_called(listing(&["10.1.0.0/16"]).server("private.invalid:7401")).await);
    assert!(is_called(listing(&[]).server("10.1.2.3:7401")).await);
}

#[tokio::test]
async fn workers_may_be_beside_their_own_server_or_else_where_the_caller_has_listed() {
    let (unset, charter) = (PrivateNetworks::default(), charter("10.0.N.1"));
    for (networks, address, expected) in [
        (&unset, "10.0.7.2:7402", true),
        (&unset, "10.0.1.2:7402", false),
        (&unset, "127.0.0.1:7402", false),
        (&listing(&[]), "10.0.7.2:7402", false),
        (&listing(&["10.8.0.0/16"]), "10.8.1.2:7402", true),
    ] {
        assert_eq!(is_called(networks.worker(&charter, CALLER, LIAR, address)).await, expected, "{address}");
    }
}

#[tokio::test]
async fn the_ports_for_firms_and_for_the_log_are_no_workers() {
    let trial = charter("127.0.0.1");
    for (address, expected) in
        [("127.0.0.1:7400", false), ("[::ffff:127.0.0.1]:7401", false), ("127.0.0.1:7500", true)]
    {
        assert_eq!(
            is_called(PrivateNetworks::default().worker(&trial, CALLER, LIAR, address)).await,
            expected
        );
    }
}

#[test]
fn a_worker_may_be_at_the_callers_public_address_only_if_the_charter_has_its_server_there() {
    let refusal = |servers: &str, worker: &str| {
        let worker = PrivateNetworks::of_a_trial().worker(&charter(servers), CALLER, LIAR, worker);
        worker.forbidden_as("203.0.113.9:7500".parse().unwrap(), |_| true)
    };
    assert_eq!(refusal("203.0.113.9", "203.0.113.9:7500"), None);
    assert_eq!(refusal("shared.invalid", "shared.invalid:7500"), None);
    for (servers, worker) in [
        ("192.0.2.N", "203.0.113.9:7500"),
        ("operator-N.invalid", "operator-7.invalid:7500"),
        ("operator-N.invalid", "operator-1.invalid:7500"),
    ] {
        assert_eq!(refusal(servers, worker), Some("this machine's own"), "{worker}");
    }
}

#[tokio::test]
async fn an_ipv6_number_in_the_charter_is_called_with_or_without_brackets() {
    for address in ["[fd00::1]:7401", "fd00::1:7401"] {
        assert!(is_called(PrivateNetworks::default().server(address)).await, "{address}");
    }
}
