// Debian 12's Node.js 18 has the Web Crypto API, but not as the global that matrix-js-sdk expects.
import { webcrypto } from "node:crypto";

globalThis.crypto ??= webcrypto;
