# Views

## Problem

Analysts repeated long queries, and tools expect to list views. A view must prune as its query does, and must reveal nothing.

## Decisions

| Question | Choice | Why |
|---|---|---|
| What is stored? | The text, in the directory | The directory already decides which names exist, so a view and a table cannot get one name. A stored plan would tie the format to DataFusion. |
| How does it run? | As a subquery in the syntax tree | Every later stage sees an ordinary query. |
| Whose rights? | The reader's | Nodes check each scan against the caller's token. With the owner's rights, the client would hold a credential for rows that its user may not read. |
| Which backup has a view? | That of each table that it reads | Backups are of tables. A restore under another name creates no view, since the text would read the old table. |
| When is a name looked up as a view? | After no table had it | Queries of tables cost what they did. A query of a view costs two reads of the directory. |

## Next

Cache definitions as table names are cached, and reuse their plans.
