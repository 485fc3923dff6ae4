# A line that drops large packets

**The problem.** A tunnel or a mobile router behind a firewall can drop packets of over 1,400 bytes and say nothing. The handshake fits, and the first full packet is repeated for ever. Sync hung up on the silence and dialled again, so the gateway was nearly always "online", and nothing crossed.

| Option | Verdict |
| --- | --- |
| `net.ipv4.tcp_mtu_probing=1` | It works, after some seconds on each connection, and the Debian package sets it. But both ends need it, and a phone or a container does not have it |
| Write at most 1,200 bytes at a time | The kernel joins small writes whenever it has to wait or repeat |
| Pad the certificate, so that the handshake fails | Honest, but nothing crosses, and every phone pays |
| **`TCP_MAXSEG` of 1,200 on the home server's listener** | Chosen. It is told to every caller, so one call mends both directions for gateways, phones and other home servers. Headers take 0.7% more of a full packet |

Java has no such option, so `SegmentSize` sets it through JNA. A server that cannot unpack JNA warns and starts. `SmallPacketsIT` drops everything over 1,280 bytes.

**Online** now means, at a gateway, that 1,500 bytes have crossed each way (`StreamProbe`). That covers narrower lines, and boxes that stall a stream for other reasons. A phone still goes by the handshake, since 3 kB for each stream is mobile data.

**A wrong turn.** The padding first went ahead of the logs' first question. On 100 kbit/s that let a gateway's count arrive well before its mark, and a home server that had lost events did not learn it from a gateway that went at once. It now follows the first pong.
