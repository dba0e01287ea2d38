# The Python client drops a URL's user and password

**Found by** an independent model tester who followed up earlier leads.

Behind a reverse proxy with Basic authentication, every handshake was refused. The Python client of 0.3.0 had sent the header through
`websockets`. The shared core's handshake ignored that part of the URL, so the Rust and Kotlin clients had the bug too.

The core now sends the header. Python also passed the credentials through the IDNA encoder, which refuses a long password, and now encodes only
the host. `handshake.test.ts` of the conformance suite checks the header of every client.
