# What a backup's place keeps, and whose it is

Three bugs had one cause: the place knew nothing of who depends on it. All choices here were made by reasoning, and none was timed.

## Whose backups these are

A place must refuse an empty or rolled-back index. The proof was the head's last 32 terms, so [33 restarts](bugs/backups_stop_after_many_restarts.md) ended all backups.

| Option | Why not |
|---|---|
| Keep more terms | It only moves the failure, and every commit writes them |
| A random token for each run, in the catalog and the manifest | A rollback to between the token and the backup's commit would pass |
| Note the backup after the manifest is saved | A kill between the two leaves no proof |
| A register for each URL | One place has several spellings, and one URL can be on two servers |

**Chosen:** the manifest names its place by a random number. Before it is saved, a commit notes the heads that it names and those that the stored one names. Terms still count, for places that 0.5.0 writes.

## A restore that reads an old backup

| Option | Why not |
|---|---|
| A mark in the manifest | The restore's write would end the backup that is running, and 0.5.0 would drop the mark |
| A mark beside the manifest, which keeps the entry in it | A mark that lands between the look and the save is missed. Mending that takes a third save of the manifest in each run |
| Go on from a newer backup | The new catalog already names the old objects |

**Chosen:** an object under `holds/` with a copy of the entry. The restore writes it and then reads the manifest; the backup writes the manifest and then lists the holds. One of them sees the other. An abandoned restore looks like an interrupted one, so a hold lapses after seven days. The write is optional, since a restore must work from read-only media.

## The way back from an upgrade

Advice to use another place fails whoever has a timer, and no period fits all upgrades. So the last backup of each earlier format stays until the operator drops it. Pruning went by the oldest kept backup, which would then have kept every later alert for months. It now goes by the oldest of the `keep` newest, and passes over only the positions that a spared backup has.
