# A venue of 30,000 on rented machines

## The questions

1. **Does a whole venue keep its promises when real machines fail at its peak?** 30,000 browsers, three home servers, 40 gateways and a hall of phones are over 340 JVMs, and the phones alone need a core for every four in a rush. Our 32 cores have held three home servers with 10,000 readers and no gateway. They cannot cut a disk's power either.
2. **What do the servers' benchmarks give at their full size?** A server on eight cores and its crowd take 24 to 32 cores that do nothing else. One rented machine answers that.
3. **Does that still hold with the gateways in a double star,** which is what `venue make` sets up, **and were the messages that three phones' readers lacked in the first run in those phones' gaps?** That takes the same venue again.
