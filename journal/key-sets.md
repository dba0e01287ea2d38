# Key sets as providers publish and rotate them

**Problem.** A provider that replaced its key and kept the `kid` had its tokens refused with `invalid_token`, which clients do not retry, until the next
periodic fetch. Reading the sources of `jose` 6.3 and PyJWT 2.16 showed further differences.

**Method.** `crates/curlew-node/tests/public_keys.jsonl` has 23 keys with tokens, each of which one of those libraries accepts. A node of 46df65c
accepted 10 of them, and a node of this change accepts all.

| Case that 46df65c refused | `jose` | PyJWT |
|---|---|---|
| ES512 | yes | yes |
| `alg` of `Ed25519` | yes | no |
| ES256K with either value of `s`, and `ES521` | no | yes |
| A modulus with a leading zero, with padding, or with `+` and `/` | yes | yes |
| A coordinate with a leading zero added or removed | yes | no |
| An empty `alg` in the key | no | yes |
| A token with padding, or with unusual types in unused header fields | yes | yes |

One guess was wrong. PyJWT's source seems to read a key without `crv` as P-256, but neither library accepts one.

**Library.** `jsonwebtoken` 9 cannot parse a header with these algorithms. It still handles HS256. Outside tokens now go to `ring` directly, and to `p521` and
`k256` for the curves that `ring` lacks.

**Rotation.** Any token that no key verifies may now cause a fetch, still at most once in 5 s. Between fetches it gets `unavailable`, because only a later fetch proves it
invalid. That alone would keep a bad token retrying for as long as other bad tokens take each fetch. So a node remembers the hashes of 1,024 such
tokens, and refuses one for good once a fetch has followed its first arrival. It also remembers removed keys in place of their ids, since an id can return with a new key.

**Not accepted.** Ed448 and ML-DSA, which only one of the libraries has each; the Ed448 crate has only a prerelease for this generation of RustCrypto. RSA keys under 2,048 bits, which `jose` refuses too. Neither library
follows redirects. Both send a user agent, which the node now does.
