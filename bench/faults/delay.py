"""A network device that gives each packet back late, since not every kernel has `netem`.

    delay.py DEVICE

Each line of standard input gives the least and the most delay in seconds, and is answered with the
number of packets that were delayed since the last. Packets between two addresses keep their order.
"""

import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time
from collections import defaultdict
from itertools import count

# From linux/if_tun.h. With offloads, TCP's large segments pass whole, which saves most of the CPU.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
# The source and the destination in an IPv4 header, which follows the offloads' header of 10 bytes.
ADDRESSES = slice(10 + 12, 10 + 20)
STEADY_SECONDS = 0.25
"""How long a pair keeps one delay. If each packet drew its own, a busy pair's would all wait behind
the unluckiest, and there would be no jitter."""


def main(name: str) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    held: list[tuple[float, int, bytes]] = []
    last_due, drawn = defaultdict[bytes, float](float), dict[bytes, tuple[float, float]]()
    least, most, delayed, order = 0.0, 0.0, 0, count()
    while True:
        timeout = max(0, held[0][0] - time.monotonic()) if held else None
        readable = select.select([device, sys.stdin], [], [], timeout)[0]
        now = time.monotonic()
        if sys.stdin in readable:
            if not (line := sys.stdin.readline()):
                return
            print(delayed, flush=True)
            (least, most), delayed = map(float, line.split()), 0
        if device in readable:
            packet = os.read(device, 1 << 17)
            pair = packet[ADDRESSES]
            if pair not in drawn or drawn[pair][0] < now:
                drawn[pair] = (now + STEADY_SECONDS, random.uniform(least, most))
            last_due[pair] = max(last_due[pair], now + drawn[pair][1])
            heapq.heappush(held, (last_due[pair], next(order), packet))
            delayed += 1
        while held and held[0][0] <= now:
            os.write(device, heapq.heappop(held)[2])


if __name__ == "__main__":
    main(sys.argv[1])
