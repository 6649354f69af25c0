# Single sign-on

A company of 400 analysts cannot hand out tokens. These choices were settled by argument, except where a number is given.

## What a request carries

| Option | Why not, or why |
|---|---|
| The provider's own ID token | Every node needs its keys, so an outage during a restart locks everyone out. It cannot be revoked, and lasts as long as the provider likes |
| A sealed session that is stored nowhere | No commit at sign-on. But signing out and revoking need a stored list anyway, and an index with no cluster key could be forged for |
| **A random secret, with its hash in a register** | One commit a sign-on. A request costs a lookup in the snapshot, as a token's does, and inherits all that a token's revocation guarantees |

A session keeps only those of a person's groups that give rights. Two hundred groups of 36 characters, for a thousand sessions, would
be 7 MB in every snapshot.

The page keeps its session in `localStorage` and sends it as a header. A cookie that scripts cannot read would be safer against a
script in the page, which the content policy already forbids. It would need a guard against other sites on every call, now and in
future; a header needs none. `sessionStorage` would ask for a sign-on in each tab that a link opens.

## Rights are read for each request

The first design copied the rights into the session, and had a change of a group delete its members' sessions. That signs 400 people
out for one added source, and misses a sign-on that commits at the same moment. Now a request reads its groups from the snapshot, and
its commits are bound to the versions of all of them.

The obvious way to join two groups, the highest role on all their sources, is wrong. A reader of everything who is also an author of
`aws-*` would be an author of everything, and so could change rules, which neither group allows.

Patterns were first to be expanded when the caller is identified. That is the [old mistake](access.md#a-limited-tokens-all-sources): the
node's copy of the catalog may lack a new source, and the answer would be complete and wrong. They travel with the request.

An address does not identify a person, so the name under which queries are listed and cancelled ends in a hash of issuer and subject.

## The crate

`openidconnect` adds 47 crates, most of them a second set of cryptography. `jsonwebtoken` adds 3, and leaves discovery, both flows and
the rules for audiences to us. We took the first, since those rules are where such code goes wrong. Its device flow wants to poll until
the person is done; the node stops it at its first pause, so that the client polls and any node can answer.

The provider's description and keys are fetched for every step: two requests more, a few hundred times a day, and no cache to go stale.
