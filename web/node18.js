// Gives the tests what Debian 12's Node.js 18 lacks of version 20: the global crypto, and mock timers
// that work, for setTimeout, setInterval and Date.now(). test.js loads it first.
import { webcrypto } from "node:crypto";
import { mock } from "node:test";

if (process.versions.node.startsWith("18.")) {
  globalThis.crypto = webcrypto;

  const real = { setTimeout, clearTimeout, setInterval, clearInterval };
  const realNow = Date.now;
  const pending = new Set();
  let now = 0;
  Object.assign(Object.getPrototypeOf(mock.timers), {
    enable({ apis }) {
      now = 0;
      if (apis.includes("Date")) Date.now = () => now;
      if (apis.includes("setInterval")) {
        globalThis.clearInterval = (timer) => pending.delete(timer) || real.clearInterval(timer);
        globalThis.setInterval = (run, millis) => {
          const timer = {
            at: now + millis,
            run: () => (pending.add(Object.assign(timer, { at: now + millis })), run()),
          };
          pending.add(timer);
          return timer;
        };
      }
      if (!apis.includes("setTimeout") && apis.includes("setInterval")) return;
      globalThis.clearTimeout = (timer) => pending.delete(timer) || real.clearTimeout(timer);
      globalThis.setTimeout = (run, millis = 0, ...words) => {
        const timer = { at: now + millis, run: () => run(...words), ref() {}, unref() {} };
        pending.add(timer);
        return timer;
      };
    },
    tick(millis = 1) {
      now += millis;
      for (const timer of [...pending].sort((a, b) => a.at - b.at))
        if (timer.at <= now && pending.delete(timer)) timer.run();
    },
    reset() {
      pending.clear();
      Object.assign(globalThis, real);
      Date.now = realNow;
    },
  });
}
