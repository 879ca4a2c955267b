use std::future::pending;

use super::*;

/// Each port behaves in its own way.
async fn race_of(ports: &[u16]) -> Result<u16, ErrorKind> {
    let call = async |address: SocketAddr| match address.port() {
        1 => pending().await,
        2 => Err(ErrorKind::ConnectionRefused.into()),
        3 => Err(ErrorKind::ConnectionReset.into()),
        4 => Err(ErrorKind::NetworkUnreachable.into()),
        slow @ 5 => {
            sleep(3 * HEAD_START).await;
            Ok(slow)
        }
        sound => Ok(sound),
    };
    let addresses = ports.iter().map(|&port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
    timeout(Duration::from_secs(60), race(addresses, call)).await.unwrap().map_err(|error| error.kind())
}

#[tokio::test]
async fn no_address_hides_a_later_one_and_a_slow_one_is_not_given_up() {
    assert_eq!(race_of(&[1, 2, 3, 1, 6]).await, Ok(6));
    assert_eq!(race_of(&[5, 1, 2]).await, Ok(5));
}

#[tokio::test]
async fn the_error_is_that_of_the_call_that_came_nearest() {
    assert_eq!(race_of(&[2, 3, 2]).await, Err(ErrorKind::ConnectionReset));
    assert_eq!(race_of(&[4, 2, 4]).await, Err(ErrorKind::ConnectionRefused));
    assert_eq!(race_of(&[]).await, Err(ErrorKind::AddrNotAvailable));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_and_a_run_port_get_past_a_silent_first_address_and_then_prefer_the_second() {
    use gridlock_protocol::{SecretKey, ServerId};

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let sound = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [silent.local_addr().unwrap(), sound.local_addr().unwrap()];
    let charter = crate::testing::charter("nowhere.invalid");
    let config = tls::client_config(&charter, ServerId::ALL[0], None);
    let (key, echo) = (SecretKey::from_bytes(&[1; 32]), async |_, bytes| bytes);
    tokio::spawn(crate::serve(sound, charter, key, tls::Audience::Public, Default::default(), echo));

    let [of_a_link, of_a_run] = ["link.invalid:1", "run.invalid:1"];
    [of_a_link, of_a_run].into_iter().for_each(|name| names::tests::pin(name, &addresses));
    let patience = Duration::from_secs(60);
    assert_eq!(crate::Link::new(of_a_link, config.clone()).call(patience, vec![7]).await, Ok(vec![7]));
    let dial = move || dial_by(&Destination::anywhere(of_a_run), config, Instant::now() + patience);
    let (socket, _) = tokio::task::spawn_blocking(dial).await.unwrap().unwrap();
    assert_eq!(socket.peer_addr().unwrap(), addresses[1]);
    assert_eq!(names::look_up(of_a_run).await.unwrap()[0], addresses[1]);
}
