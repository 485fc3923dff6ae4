# The whole suite, side by side

## The problem

At `97b06091`, `CI=true scripts/test` took 40 to 52 minutes on 32 cores, and the cores were mostly idle. Maven ran eight modules in turn, with eight forks at most, and each module waited for its slowest class.
Every module was first compiled again under Error Prone. The two Summits came last, one after the other. The first failure ended the run.

[The suite has since grown, and was made quicker again](the-suite-in-twenty-minutes.md).

The roofline is the processor time, shared among the cores, plus the build. The tests take 305 minutes of it, and the build 77 s, so 32 cores cannot do better than about 11 minutes. The three Summits are 103 of those minutes, and `AcceptanceTest` is 25.
Three classes are long by themselves: `SummitRadiosIT`, `StockClientStoriesIT` (608 s) and `ProcessesIT` (487 s). The last two mostly wait for real time to pass.

## The options

| Option | What we found |
| --- | --- |
| `mvn -T`, and more forks | Not built. The modules form a chain, and Maven starts a module only when the tests of those before it have ended |
| Build once, and then one Maven for each module | Not built. Each has forks of its own, so there is no common budget, and no order by length. A machine of 2 cores and 24 GiB needs both |
| JUnit's console launcher under `xargs -P` or `make -j` | Not built. Every job weighs the same there, where ours take from half a core and 1 GiB to many cores and 18 GiB. Adding up the reports, and finding a fork that died, needs code anyway |
| A small scheduler over JUnit's launcher (`suite/`) | **Chosen.** `scripts/test.costs` says what each slow class takes |

Maven still builds, writes each module's class path, and runs single tests. A module's JVM options are in its `src/test/jvm.options`, which both read.

## What each change gains

All figures are from a machine with a load of 25 to 100 on 32 cores, so processor times are firmer than wall times.

| Change | Gain |
| --- | --- |
| One quick build first, and the linters beside the tests, in `target/lint` | The tests start after 80 s. The linters take 225 s, off the critical path |
| No optimising compiler for Maven (`-XX:TieredStopAtLevel=1`) | Linting `room` takes 34 s of processor time, not 82, and 30 s on the clock, not 32 |
| Test methods dealt among shards | `ProcessesIT` 487 s to 229 s for the slowest of four shards; `StockClientStoriesIT` 608 s to 232 s |
| Quick classes share one JVM for each module | A fork of its own costs a class 1 to 3 s, and Robolectric over 10 s |
| `scripts/check` lints only changed files | A change in `room` no longer lints all eight modules again. A full run still does, since NullAway can fault a file that has not changed |

Nothing is sharded by seed. The classes that run many seeds already deal them to threads, which share one compiled simulator. The longest, `AcceptanceTest`, takes 25 minutes of processor time, and is not the last to end.
Chromium is not shared between tests either: the browser classes wait more than they work, and none is on the critical path.

## Measured

| Run | Time |
| --- | --- |
| `CI=true scripts/test`, while other programs kept the load near 100, and with the Summits still at the lowest priority | 1,641 s for 4,204 tests. All but the Summits had ended 1,150 s after the build |
| The same, while other programs took five to twelve cores for half of the time | The build took 72 s, and the last test ended 776 s after it. The linter had not ended: see below |
| `scripts/check` on four cores that other programs also used, after a change in `room` | 118 s, for 1,706 tests |
| The same, when nothing has been linted yet | 273 s, since the modules are linted in turn |

The linter once took 346 s, and once was stopped after 800 s with half of the modules to go. Without the optimising compiler a JVM has only 48 MB for compiled code, and each module loads Error Prone anew.
`jcmd Compiler.codecache` showed it full and the compiler switched off. With 400 MB it takes about 180 s.

`summit-links` is the critical path. From the stretches that it ran on a half-idle machine, it needs about 760 s on six threads. It now has twelve.

**Two cores do not pass `SummitIT`.** Held to two, it had simulated 250 of its 420 s when its ten minutes were up. No schedule can help: the run takes 1,650 s of processor time, and took [1,400 s](parallel-simulator.md) before. The limit was not moved.
The whole suite was not run on two cores. `ProcessesIT`'s two runs of `tiny` and two browser classes passed there, and `FailoverIT` kept its deadlines and found a race ([K13](bugs/k13-tests-on-the-wall-clock.md)).

## The same tests run

On the sources of `97b06091`, Surefire's and Failsafe's reports have 3,605 tests in 338 classes, without `SummitIT` and `SummitRadiosIT`. The new runner's results have the same count for each of 337 of them.
The other is `StockClientStoriesIT`, which had run 21 of its 24 when that trial was stopped; all 24 ran in the next. The app has 133 unit tests in both.

## What failed

- **Failsafe 3.6 ignores `-DskipTests`.** The first "build" ran the browser tests. It needs `-DskipITs` too.
- **A discovered plan has no methods for a `@ParameterizedClass`**, so dealing out the plan's methods would have given `StockClientStoriesIT` to no shard. A filter does see them. `SuiteTest` has such a class, and a class that runs no test fails the run.
- **The longest job at the lowest priority.** The Summits count only virtual time, so they first ran at niceness 19. But their threads meet at a barrier many times a second, and all wait for any that has lost its core. On a full machine `summit-links` got half a core, and was not through its warm-up after 325 s. They now come next after the deadlines.
- **Priority alone does not protect a limit on the wall clock.** With the machine's load near 90, `SummitIT` ran past its ten minutes at the highest priority in the suite. Linux weighs niceness only within a session. See [K13](bugs/k13-tests-on-the-wall-clock.md).

## A new Debian 12 and 13

Each was a debootstrap with `default-jdk-headless maven npm`, an empty Maven repository and no `../shared`.
Both built everything, and passed a sample of the tests that depend on the system: the demo, the browser, the stock clients and the guest. Neither ran the whole suite, and a chroot skips the tests that need user namespaces.

| What failed | Options | Chosen |
| --- | --- | --- |
| Playwright 1.62 and later refuse Debian 12's Node.js 18 | Fetch a Node.js 20: npm has only a third party's copy, and Playwright's bundle is 200 MB. Or stay at 1.61 | 1.61, which drives Chromium 156 |
| matrix-js-sdk and the app's unit tests need the global `crypto` | | Set it from `node:crypto` |
| Node.js 18's mock timers take other arguments, and have no `Date` | Adapting the arguments made `roaming.test.ts` spin for ever | `web/node18.js` replaces them |
| Three libraries end in `t64` on Debian 13 | An apt pattern with a group is a syntax error | `scripts/guest` reads the version |
| No pom named Google's repository | | `android/pom.xml` does, after Central. Untried: the mirror that we used serves those files as Central |

## The lab's own jar

`harbor-lab.jar` has `lab/` and `harbor.cli.lab`, and names `harbor.jar` on its class path, so no library is shipped twice. A module above `cli` would be tidier, but `cli`'s tests use the lab, which would make a cycle.
