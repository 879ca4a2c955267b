"""Slow links and slow names, inside a scene's own namespaces."""
import collections
import fcntl
import os
import select
import socket
import struct
import subprocess
import threading
import time


class FarNetwork:
    """Delays every IP packet by half a round trip, or drops it. Server i listens on 10.0.0.i, and is called as 10.1.0.i."""

    def __init__(self, round_trip_ms):
        self.round_trip_ms, self.is_lost = round_trip_ms, lambda a, b: False
        self.tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))  # TUNSETIFF; IFF_TUN | IFF_NO_PI
        script = "".join(f"ip addr add 10.0.0.{i}/32 dev lo;" for i in [*range(1, 8), 100])
        subprocess.check_call(script + "ip link set far up mtu 9000; ip route add 10.1.0.0/24 dev far src 10.0.0.100",
                              shell=True)
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        """In one thread, and ahead of the servers. Otherwise busy cores make the round trips several times as long."""
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -15)
        flying = collections.deque()
        while True:
            pause = max(0, flying[0][0] - time.monotonic()) if flying else None
            if select.select([self.tun], [], [], pause)[0]:
                packet = bytearray(os.read(self.tun, 65536))
                if packet[0] >> 4 == 4 and not self.is_lost(packet[15], packet[19]):
                    packet[13], packet[17] = 1, 0  # The checksums stay right.
                    flying.append((time.monotonic() + self.round_trip_ms / 2000, packet))
            while flying and flying[0][0] <= time.monotonic():
                os.write(self.tun, flying.popleft()[1])


class NameServer:
    """Answers for s1.example to s7.example, except for those that are `silent`."""

    def __init__(self, address_of):
        self.silent, self.address_of = set(), address_of
        self.port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.port.bind(("127.0.0.53", 53))
        with open("resolv.conf", "w") as file:
            file.write("nameserver 127.0.0.53\n" * 2)
        subprocess.check_call(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"])
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, caller = self.port.recvfrom(512)
            server, end = query[14] - ord("0"), query.index(0, 12) + 5
            is_a = query[end - 4:end - 2] == b"\0\1"
            record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(self.address_of(server)) if is_a else b""
            if server not in self.silent:
                self.port.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_a, 0, 0, 0, 0]) + query[12:end] + record, caller)
