# PostgreSQL's settings: translate or refuse

## The problem
`--database` promised a URL as psql takes it, but handed it to pgjdbc, which has other names, reads only three `PG…` variables, and ignores what it does not know.
Against a server without TLS, psql refused `PGSSLMODE=verify-full`, `channel_binding=require` and `target_session_attrs=standby`, and Harbor connected in the clear. The user `chat%40fest` could not connect.

## Options
| Option | Why not |
| --- | --- |
| Document the URL as a JDBC URL | The variables would still be ignored, and so would a misspelt `sslMode` |
| Translate the three that were reported | The next one is ignored in the same way |
| Call libpq | A native library for one connection string |
| **One table of libpq's settings, and refuse whatever is not in it** | Chosen (`LibpqSettings`) |

The URL is checked when it is read, and the environment at each connection, since only the URL is remembered. The test asks the driver itself what it has understood, so a name that it does not know fails there.

## Where the two differ beyond names
- libpq verifies the server's certificate under `sslmode=require` if a root certificate is there. pgjdbc does not, so that becomes `verify-ca`.
- libpq reads `~/.postgresql/root.crl` unasked. pgjdbc has no revocation lists, so that file is refused.
- `ssl=true` is `require` for libpq and `verify-full` for pgjdbc. It keeps the stricter meaning, since stored URLs may rely on it.
- pgjdbc has one notion for `primary` and `read-write`, and one for `standby` and `read-only`. A server that is wrongly taken for writable refuses the first write.
- Under `prefer`, libpq also tries a root certificate, and goes on in the clear if that fails. pgjdbc goes on with unverified TLS, which is no weaker.

A URL with pgjdbc's own names, such as `currentSchema`, worked by accident and is now refused. Start once with `--database` and libpq's form, here `options=-csearch_path%3DNAME`.
