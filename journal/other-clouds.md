# Azure and Google Cloud: one way for all requests

Only S3 could be read. `object_store` has clients for Azure and Google, but Spoor does not use its S3 client as it comes. A layer beneath it keeps connections,
gets round silent ones, tries again, tells a gateway's 404 from the store's, and sorts refusals for the pacer.

## Options

| | Why not, or why |
|---|---|
| The library's clients as they are | Not built. They retry by themselves, so the pacer never sees throttling. Every worker would fetch its own token. With no credentials they ask the metadata address. One name with `//` fails a whole listing |
| A layer of its own for each cloud | Not built. It would repeat the routes, the retries and the checks of replies |
| **One layer, told which cloud it is for** | Chosen. Google's XML API is that of S3 with a token, and Azure's errors have the same XML. The layer asks for the cloud where it signs, addresses and gives advice |

The library still reads and writes objects, signs for Azure, and fetches every kind of token. It is always told which kind, since its own search ends at the metadata address.
Two requests to Azure are ours. Its listing drops a blob's type and creation time, which [append blobs](append-blobs.md) need, and asks for 5,000 names where discovery uses 1,000.
Its deletion signs each blob inside a batch's body, above the layer that has the credentials.

## Naming an account

`az://CONTAINER/prefix` is how `object_store` spells it, with the account in a variable. A company has several accounts, so a source must be able to name one.
A second spelling with the account in the URL would give one place two URLs, and the checks that no file is in two sources compare URLs.
Sources already had `--endpoint`, and those checks already knew that buckets of one name on two servers are two places. So an account is an endpoint, and nothing new is stored.

## What is refused

- **A hierarchical namespace.** Azure's reference says that such an account sorts `/` lowest in a recursive listing, so `a/b` comes before `a-b`. Discovery cuts keys into ranges in byte order, and would pass over files.
  The order could be put right with a request for each folder above a page's ends. But Azurite has no such accounts, so nothing would show what `startFrom` does there.
  They are known by `ResourceType` in a listing. An empty index area lists nothing, so a node lists its probe object when it starts.
- **An index in Google Cloud.** Its conditional writes go by generation, and the only emulator at hand ignores that condition. Commits would rest on a mock of our own.

## What Azure's documents showed later

| Fault | Now |
|---|---|
| With a shared access signature, Azure goes by the signature's version and ignores the header. Before 2020-10-02 a listing does not show a hierarchical namespace, so against a mock of that a hunt found 0 of 5 lines and was complete. Before 2023-05-03 each page is sought from the start | The query names the version. Since that too is only a request, a listing counts only if its reply names a version that will do |
| `AuthorizationPermissionMismatch` passed for a refusal of the credentials, so a blob that a role's condition denies would have waited for ever | It denies the blob, as `AccessDenied` does an object. `AuthenticationFailed` and `AuthorizationFailure` are outages |
| Accounts in DNS zones were not taken for Azure's | `*.blob.storage.azure.net` is |

## What the tests cannot show

Azurite 3.38 checks keys and signatures, and is recent enough to have `startFrom` and versions. Keys below the start are dropped all the same, for a server that ignores it.
It takes tokens only over TLS, so those are checked by a proxy. The stand-in for Google has what its documents say, including that it inflates a gzip object and ignores the range
unless the request accepts gzip. Whatever Google does beyond its documents is not known.

## Under faults

`spoor-lab check --azurite` at `74140635`, whose checker has that option. Debug builds, on a machine at a load of 60 to 125:

| In Azure | Seed | Load | Violations |
|---|---|---|---|
| Six sources | 401 | 138 s, 22 faults, 853 files. 482 were in Azure, 88 of them Parquet, with 48 appends | 0 |
| The index too | 402 | The usual, twice | No verdict |
| The index too | 402 | About a quarter of it, on three nodes: 170 s, 23 faults, 248 files | 0 |

With the index in it, Azurite's one thread was running or waiting for a core all the time. The check's clients do not slow down, so requests piled up until it had used its 20,000 open files.
