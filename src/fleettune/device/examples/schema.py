"""The tables of `examples.db`, and how those of earlier releases become them.

A conversion must never change, so it spells out the numbers of `Kind` and `Row`. Kind 0 is a followed file, and 1 a
batch. The states are 0 waiting, 1 away, 2 twin, 3 skipped, 5 parked, 6 dropped and 7 copy, and 4 was "rewritten".
"""

_FORMAT_3 = """
CREATE TABLE device (
    mark INTEGER NOT NULL,               -- a few random bits, which only copies of this database share
    position INTEGER NOT NULL DEFAULT 0, -- how many examples have ever been acknowledged
    leg TEXT,                            -- the rows of the leg that is under way
    is_private INTEGER DEFAULT 0,        -- whether it last trained under `privacy.epsilon`
    unseen TEXT NOT NULL DEFAULT '[]',   -- the paths that were out of reach when all was parked: see `spent.py`
    most_lines INTEGER NOT NULL DEFAULT 0,
    is_converted INTEGER NOT NULL DEFAULT 0
);
CREATE TABLE queues (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    kind INTEGER NOT NULL,
    name TEXT,                           -- a file's path, or a batch's name
    task TEXT NOT NULL DEFAULT '',
    length INTEGER NOT NULL DEFAULT 0,
    chain INTEGER NOT NULL DEFAULT 0,    -- the hash of all that has been read or added
    salt INTEGER NOT NULL DEFAULT 0,     -- a batch's content
    family INTEGER,                      -- the same for all readings of one file
    is_open INTEGER NOT NULL DEFAULT 0,  -- whether a file begins with it, or the writer may add more
    open_in INTEGER NOT NULL DEFAULT 0,  -- the last round in which it was needed
    broken INTEGER NOT NULL DEFAULT 0,   -- a file's broken lines
    reported INTEGER NOT NULL DEFAULT 0, -- how many of them the servers have been told of
    checksum BLOB,                       -- of its bytes, when it was taken from the inbox
    fields TEXT                          -- the `--field`s by which it was read. NULL if release 0.1.0 read it
);
CREATE INDEX queues_by_name ON queues (name, kind);
CREATE TABLE rows (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    queue INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    digest INTEGER NOT NULL,             -- 0 if only a list that leaves it out tells of this row
    chain INTEGER NOT NULL,              -- the hash of the queue up to this row
    state INTEGER NOT NULL DEFAULT 0,
    cluster TEXT NOT NULL DEFAULT '',
    round INTEGER,                       -- in which it was trained
    leg INTEGER,                         -- likewise. -1 if it is not known whether it was held back
    position INTEGER,                    -- the ledger's, from which its state holds
    since INTEGER,                       -- the device's, just before it came to that state
    origin INTEGER,                      -- the row that has its text, if it is retrained
    heir INTEGER,                        -- the row that has taken its place
    UNIQUE (queue, seq)
);
CREATE INDEX rows_by_state ON rows (state, cluster);
CREATE TABLE legs (number INTEGER PRIMARY KEY, stop INTEGER /* a position */, rows TEXT /* in order */, held_back TEXT);
CREATE TABLE texts (row INTEGER PRIMARY KEY, json TEXT NOT NULL);
CREATE TABLE refused (checksum INTEGER PRIMARY KEY /* of a line that release 0.1.0 left out */);
CREATE TABLE held_back (night INTEGER, cluster TEXT, position INTEGER, tokens TEXT)
""".split(";\n")  # noqa: SIM905
"""What is still used of the tables of release 0.2.0."""
_ADDED_IN_4 = (
    # Of a batch whose rows are forgotten: the position from which all of them were trained, held back or dropped.
    "ALTER TABLE queues ADD COLUMN settled_at INTEGER",
    # Whether it was parked, and the user has said that it is to be trained.
    "ALTER TABLE rows ADD COLUMN is_called_new INTEGER NOT NULL DEFAULT 0",
    # Of a row that is trained again: the saved row for which it was ordered. Of its queue: whether the order lapsed.
    "ALTER TABLE rows ADD COLUMN copy_of INTEGER",
    "ALTER TABLE queues ADD COLUMN has_lapsed INTEGER NOT NULL DEFAULT 0",
    # How many rows of a queue were forgotten with each position. Once a restore has undone them, that is the
    # position of the update before which the servers were told so.
    "CREATE TABLE forgotten (queue INTEGER, count INTEGER, position INTEGER, is_undone INTEGER NOT NULL DEFAULT 0)",
    # See `old_batches.py`. `count` rows were forgotten at `settled_at`. `forgotten` has any others, by -name - content.
    """CREATE TABLE old_batches (
        name INTEGER, content INTEGER, task INTEGER, settled_at INTEGER, count INTEGER, is_of_0_2 INTEGER,
        PRIMARY KEY (name, content)
    ) WITHOUT ROWID""",
    # How many saved rows of each recent leg were forgotten, in case the operator wants them trained again.
    """CREATE TABLE forgotten_legs (
        leg INTEGER, cluster TEXT, round INTEGER, position INTEGER, count INTEGER, PRIMARY KEY (leg, position)
    ) WITHOUT ROWID""",
    # A batch's content as release 0.2.0 would have read it. NULL if that release added it.
    "ALTER TABLE queues ADD COLUMN salt_in_0_2 INTEGER",
    # A checksum in 32 bits of each broken line and its place, with the `reported` ones first.
    "ALTER TABLE queues ADD COLUMN broken_marks BLOB",
    # See `set_aside.py`.
    """CREATE TABLE stints (
        cluster TEXT, first_leg INTEGER, last_leg INTEGER, is_back INTEGER, era INTEGER, UNIQUE (cluster, first_leg)
    )""",
    "CREATE TABLE unsaved_passes (row INTEGER, leg INTEGER, cluster TEXT, UNIQUE (row, leg))",
    # See `undone.py`.
    """CREATE TABLE undone (
        row INTEGER, era INTEGER, state INTEGER, cluster TEXT, round INTEGER, leg INTEGER, position INTEGER,
        since INTEGER, PRIMARY KEY (row, era)
    ) WITHOUT ROWID""",
    "CREATE TRIGGER forget_undone AFTER DELETE ON rows BEGIN DELETE FROM undone WHERE row = old.id; END",
)
_ADDED_IN_5 = (
    # See `line_list.py`.
    *(
        f"ALTER TABLE device ADD COLUMN {name} INTEGER NOT NULL DEFAULT 0"
        for name in (
            "list_number",  # that of its latest page
            "listed_position",  # up to which it tells of what is saved
            "is_list_due",
            "unlisted_legs",
            "listed_row",  # the last that the list has
            "list_bytes",
            "whole_list_bytes",  # of the last whole list. 0 if the next must be whole
            "marks",  # with the next, as in `list_format.Heading`
            "forgotten_through",
            "erased_through",  # the position at the last `forget`
        )
    ),
    """CREATE TABLE pages (
        id INTEGER PRIMARY KEY, data BLOB, is_whole INTEGER, is_first INTEGER DEFAULT 0, is_last INTEGER DEFAULT 0
    )""",
    "ALTER TABLE queues ADD COLUMN key INTEGER",
    "ALTER TABLE queues ADD COLUMN unrated_chain INTEGER",  # a reading's hash without its lines' feedback
    "ALTER TABLE queues ADD COLUMN answer INTEGER",  # see `judging.Answer`
    *(
        f"ALTER TABLE queues ADD COLUMN {name} INTEGER NOT NULL DEFAULT 0"
        for name in (
            "is_listed",  # whether the list has it as it is
            "is_foreign",  # whether it came from another disk's list
            "is_fresh",  # whether it continues no reading, and has yet to be given its family
            "was_replaced",  # whether another file has taken its path
            "is_needed",  # whether a verdict on another reading's line rests on it
        )
    ),
    "CREATE UNIQUE INDEX queues_by_key ON queues (key)",
    "CREATE INDEX queues_by_chain ON queues (chain)",
    "CREATE INDEX queues_by_family ON queues (family)",
    """CREATE TRIGGER unlist_rows AFTER UPDATE OF state, position, leg ON rows
    WHEN (old.state, old.position, old.leg) IS NOT (new.state, new.position, new.leg)
    BEGIN UPDATE queues SET is_listed = 0 WHERE id = new.queue AND is_listed; END""",
    """CREATE TRIGGER unlist_queue AFTER UPDATE OF name, task, fields, length, family, answer, settled_at, was_replaced
    ON queues
    BEGIN UPDATE queues SET is_listed = 0 WHERE id = new.id AND is_listed; END""",
    # The followed files at the last reading, with the counts of their lines that have no row to tell of them.
    """CREATE TABLE files (
        id INTEGER PRIMARY KEY, path TEXT, facts TEXT, written_at INTEGER, reading INTEGER, lines INTEGER,
        unsure INTEGER DEFAULT 0, same INTEGER DEFAULT 0, dropped INTEGER DEFAULT 0, called_new INTEGER DEFAULT 0
    )""",
    "CREATE INDEX files_by_path ON files (path)",
    # The readings with which each begins. One `is_current` if it has the present `--field`s.
    """CREATE TABLE file_queues (
        file INTEGER, queue INTEGER, is_current INTEGER, PRIMARY KEY (file, queue)
    ) WITHOUT ROWID""",
    "CREATE INDEX file_queues_by_queue ON file_queues (queue)",
    # See `feedback.py`.
    "CREATE TABLE IF NOT EXISTS feedback (row INTEGER PRIMARY KEY, round INTEGER NOT NULL, kind TEXT NOT NULL)",
    """CREATE TRIGGER IF NOT EXISTS forget_feedback AFTER DELETE ON rows
    BEGIN DELETE FROM feedback WHERE row = old.id; END""",
)

_OF_FILES = "queue IN (SELECT id FROM queues WHERE kind = 0)"
_OF_GONE_FILES = "queue IN (SELECT id FROM queues WHERE kind = 0 AND NOT is_open)"
_FILL_4 = (
    "ALTER TABLE queues ADD COLUMN rewrite INTEGER",
    "ALTER TABLE queues ADD COLUMN is_partial INTEGER NOT NULL DEFAULT 0",
    """UPDATE queues SET settled_at = (SELECT position FROM device)
    WHERE kind = 1 AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id)""",
    # Format 3 did not note which trained lines the dropped ones were taken for, so they are found by their content.
    f"""UPDATE rows SET position = latest FROM (
        SELECT digest AS its, max(position) AS latest FROM rows WHERE state > 6 AND {_OF_GONE_FILES}
        AND digest IN (SELECT digest FROM rows WHERE state = 6 AND {_OF_FILES}) GROUP BY 1
    ) WHERE state = 6 AND digest = its AND {_OF_FILES}""",
    # Nothing says when the other dropped rows were trained, so only a return to the very beginning undoes them.
    f"UPDATE rows SET position = 1 WHERE state = 6 AND position = 0 AND ({_OF_FILES} OR id IN (SELECT row FROM texts))",
    """UPDATE rows SET copy_of = source FROM (
        SELECT id AS copy, lag(id, 1, origin) OVER (PARTITION BY origin ORDER BY id) AS source FROM rows WHERE origin
    ) WHERE id = copy AND (SELECT state FROM rows AS its WHERE its.id = source) = 9""",
    # Of the rows that are away, those with no equal in a file that is there have vanished.
    f"""CREATE TABLE vanished AS SELECT id AS row FROM rows WHERE state IN (1, 3) AND {_OF_GONE_FILES}
    AND digest NOT IN (SELECT digest FROM rows WHERE NOT {_OF_GONE_FILES})""",
)
_FILL_5 = (
    # Each file's queue becomes a reading. Keys are as `new_key` gives them.
    """UPDATE queues SET key = its.key FROM (
        SELECT id, CASE
            WHEN kind = 0 THEN hashed(fields, chain, row_number() OVER (PARTITION BY kind, fields, chain ORDER BY id))
            WHEN kind = 2 THEN hashed(name, task, row_number() OVER (PARTITION BY kind, name, task ORDER BY id))
            WHEN name IS NULL THEN hashed(id, (SELECT chain FROM rows WHERE queue = queues.id ORDER BY seq))
            ELSE hashed(name, salt, checksum, row_number() OVER (PARTITION BY kind, name, salt, checksum ORDER BY id))
        END AS key FROM queues
    ) AS its WHERE queues.id = its.id""",
    # A family has all the states of one file: those of which it is the rewrite, and those that last had its path.
    """UPDATE queues SET rewrite = (
        SELECT id FROM queues AS its WHERE its.name = queues.name AND its.kind = 0 ORDER BY is_open DESC, id DESC
    ) WHERE kind = 0 AND NOT is_open AND rewrite IS NULL""",
    # A file that was read with `replace` has a salt, and no earlier state.
    "UPDATE queues SET rewrite = NULL WHERE kind = 0 AND (salt OR rewrite IN (SELECT id FROM queues WHERE salt))",
    """WITH RECURSIVE states (id, latest) AS (
        SELECT id, key FROM queues WHERE kind = 0 AND (is_open OR name IS NULL OR coalesce(rewrite, id) = id)
        UNION SELECT queues.id, latest FROM states JOIN queues ON rewrite = states.id AND name IS NOT NULL
    ) UPDATE queues SET family = coalesce((SELECT latest FROM states WHERE id = queues.id), key), salt = 0,
    checksum = NULL WHERE kind = 0""",
    """UPDATE queues SET was_replaced = 1 WHERE kind = 0 AND NOT is_open
    AND EXISTS (SELECT 1 FROM queues AS its WHERE its.name = queues.name AND its.kind = 0 AND its.id > queues.id)""",
    # What is known of a mended file's lines is in its heir. Every line that is not settled is judged anew.
    """UPDATE rows SET state = iif(state > 6, 7, 2)
    WHERE heir >= 0 AND queue IN (SELECT id FROM queues WHERE heir AND NOT is_open)""",
    "UPDATE rows SET heir = NULL WHERE heir IS NOT NULL",
    f"""UPDATE rows SET state = 2, position = NULL WHERE state = 4
    OR state = 5 AND queue IN (SELECT id FROM queues WHERE is_partial)
    OR state IN (1, 3) AND {_OF_GONE_FILES} AND id NOT IN (SELECT row FROM vanished)""",
    "DELETE FROM undone WHERE state = 4",
    # A row that is trained again had a copy of its origin's text. If only that is left, it is its own origin.
    "UPDATE rows SET origin = id WHERE id IN (SELECT row FROM texts) AND origin NOT IN (SELECT row FROM texts)",
    "DELETE FROM texts WHERE row IN (SELECT id FROM rows WHERE origin != id)",
    "DROP TABLE vanished",
    "INSERT INTO files (id, path, reading, lines) SELECT id, name, id, length FROM queues WHERE kind = 0 AND is_open",
    "INSERT INTO file_queues SELECT id, id, 1 FROM files",
    "UPDATE device SET forgotten_through = coalesce((SELECT max(position) FROM forgotten WHERE NOT is_undone), 0)",
)

NEW = (*_FORMAT_3, *_ADDED_IN_4, *_ADDED_IN_5)
FROM_FORMAT = {3: (*_ADDED_IN_4, *_FILL_4, *_ADDED_IN_5, *_FILL_5), 4: (*_ADDED_IN_5, *_FILL_5)}
