# A large log page never crossed a slow admin link (TL4)

An independent model tester of links, import and export found it: at 300 KB/s, every attempt to read a record of 4 MB ended after 10 s. The bytes of an incomplete message
counted as activity only on the upstream links, so the admin link looked silent.

They now restart the admin link's silence timeout too, once its request has been sent. It has no cost.

Test: `links::an_admin_link_stays_open_while_a_large_message_arrives`.
