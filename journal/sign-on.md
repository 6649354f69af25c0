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
its commits are bound to the versions of all of them. A request to the leader has room for one proviso, and a list would have changed
its bytes for every commit. So one proviso names all the registers, with the latest of their versions: any change makes a later one.

The obvious way to join two groups, the highest role on all their sources, is wrong. A reader of everything who is also an author of
`aws-*` would be an author of everything, and so could change rules, which neither group allows. The second design let groups
that see everything decide alone, and still gave the highest role among limited ones: a reader of `pci` who was an analyst of `web` could close
`pci`'s alerts. Now a caller's role is the one that holds on all its sources, so a handler that asks no further is safe. One that needs more calls
`Caller::in_role`, and gets a caller to whom the other sources do not exist. `Views` then confines it with no check of its own.

Patterns were first to be expanded when the caller is identified. That is the [old mistake](access.md#a-limited-tokens-all-sources): the
node's copy of the catalog may lack a new source, and the answer would be complete and wrong. They travel with the request.

An address does not identify a person, so the name under which queries are listed and cancelled ends in a hash of issuer and subject.

## What the providers' documents changed

The first version passed its tests against `oidc-provider`, and was then read against Entra's, Okta's and Google's documents. Our test's
provider had been set up to suit us.

| Found | Cause | Now |
|---|---|---|
| An unverified address became admin | `email` could name the groups, and `email_verified` was never read | It counts only if the same document vouches for it. Any other name is shown with a hash |
| Nobody could sign on with Google | It sends no groups, and may leave the scheme out of its issuer | Several claims may name groups, such as `hd,email`. Both spellings are taken |
| A leaver stayed signed on | Only the exact address and the subject were compared | A session keeps every name that a console shows. To end too many sessions is the safe error |
| `spoor login` failed at Entra and Okta | Their web applications have no device grant | See below |

| A terminal's flow | Why not, or why |
|---|---|
| The device grant, with a second client | Two registrations, and Microsoft advises blocking that grant |
| A redirect to a port on loopback | A second redirect URI, with a fixed port for Okta. It fails over SSH |
| **The page's own redirect, and a code to paste** | Nothing more to register, and one flow less in the node. PKCE makes the code useless to anyone but the terminal that began |

Like the device grant, it can be phished by someone who begins a sign-on and asks for the code. The page says so beside it.

## The crate

We first took `openidconnect`, which adds 47 crates, for its two flows and its rules for audiences. With one flow left, it stood in the way: it
reads an issuer as a URL, so Google's short one failed before any rule saw it. `jsonwebtoken` adds 3, and uses the cryptography that TLS does.

The provider's description and keys are fetched for every step: two requests more, a few hundred times a day, and no cache to go stale.

## A group that is added again

A session keeps only its groups' names, so `group remove` and a later `group add` of that name gave a leaver's session its rights back.

| Option | Verdict |
|---|---|
| Rewrite or delete the sessions in the commit that removes the group | A commit of hundreds of registers, which any sign-on can refuse. A rewritten session would also look ended to its running requests |
| **A group says since which commit it has given rights, and gives none to a session from before** | Built. It also covers a group that a restore or a removed source has revoked |
