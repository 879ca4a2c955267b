# shellcheck shell=bash disable=SC2154
# Makes the network namespaces s1 to s7, at 192.0.2.1 to 192.0.2.7, and joins them by emulated links.
# Its caller has a network of its own, and has set tools, work, mbit, least, most, loss and mtu.
mkdir -p /run/netns
mount -t tmpfs none /run/netns

rustc -O --edition 2024 -o "$work/links" "$tools/far/links.rs"
mapfile -t workers < <(seq $((${MACHINES:-1} - 1)))
for j in 0 "${workers[@]}"; do
    nice -n -15 "$work/links" "$mbit" "$least" "$most" "$loss" "$j" &
    until ip link show "gl$j-7" &>/dev/null; do sleep 0.1; done
done
ip link set lo up
ip addr add 198.51.100.1/32 dev lo
for i in {1..7}; do
    ip netns add "s$i"
    ip link set "gl0-$i" netns "s$i"
    ip link add "firms$i" type veth peer name firms netns "s$i"
    ip link set "firms$i" up
    ip route add "192.0.2.$i" dev "firms$i" src 198.51.100.1
    ip -n "s$i" -batch - <<END
addr add 192.0.2.$i/24 dev gl0-$i
link set gl0-$i up mtu $mtu txqueuelen 20000
link set lo up
link set firms up
route add 198.51.100.1 dev firms
END
    for j in "${workers[@]}"; do
        ip link set "gl$j-$i" netns "s$i"
        ip -n "s$i" addr add "198.18.$j.$i/24" dev "gl$j-$i"
        ip -n "s$i" link set "gl$j-$i" up mtu "$mtu" txqueuelen 20000
    done
done
