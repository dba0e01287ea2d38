# `left` overtook the rest of a record (NL2)

An independent model tester of the clients found it.

**Symptom.** A mutation banned a listener from one room, told it so there, and emitted 2 MB to another. The client delivered the record without the notice.

**Cause.** The gateway ended a refused membership once that room was read. The client was holding the open record, and discarded the room's events.

**Fix.** While the connection has an open record, the membership ends only once the stream is past its last permitted record. Waiting for any open record to
end could deadlock, because the hold stops a later one. The fix is in the gateway, so it covers all three clients, released ones too.

**Cost.** None. **Test.** `operations::left_follows_the_end_of_the_record_that_withdraws_access`.
