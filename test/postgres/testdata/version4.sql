-- Brings the tables of versions 1 to 3, if there are any, to the form that schema.sql expects. Run both in one transaction.
--
-- Version 1 kept refs and names as text. Its TypeScript package had the server convert them to the database's encoding, while its
-- Go package passed UTF-8 off as the connection's own. So in WIN1252 one ref may have two rows, and one row may stand for two refs.

DO $upgrade$
DECLARE
  home name;
  go_encoding name;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('quillway_open'));
  SELECT schemaname INTO home FROM pg_tables WHERE tablename = 'quillway_accounts' AND schemaname = ANY (current_schemas(false))
    ORDER BY array_position(current_schemas(false), schemaname) LIMIT 1;
  -- The functions belong beside the tables, whichever role makes them. schema.sql ends by putting the path back.
  PERFORM set_config('quillway.search_path', current_setting('search_path'), true);
  IF home IS NULL THEN
    RETURN;
  END IF;
  PERFORM set_config('search_path', quote_ident(home), true);
  LOOP
    BEGIN
      LOCK quillway_accounts, quillway_orders, quillway_transfers, quillway_cursors;
      EXIT;
    EXCEPTION WHEN deadlock_detected THEN -- with an older replica, which can now finish its statement
    END;
  END LOOP;
  IF to_regproc('quillway_version') IS NOT NULL THEN
    IF quillway_version() > 4 THEN
      RAISE 'Quillway''s tables are of a later release than this script';
    END IF;
  END IF;

  -- Before version 3, orders name no transaction, so those that are unsigned are in doubt: they may be a dump's.
  ALTER TABLE quillway_cursors ADD IF NOT EXISTS not_before timestamptz, ADD IF NOT EXISTS skips numrange[] NOT NULL DEFAULT '{}';
  ALTER TABLE quillway_transfers ADD IF NOT EXISTS alias bytea, DROP IF EXISTS origin;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'quillway_cursors'::regclass AND attname = 'origin') THEN
    ALTER TABLE quillway_cursors ADD origin text NOT NULL DEFAULT '';
    -- A dump makes the primary key after the rows, so a younger row is no dump's. schema.sql trusts those.
    UPDATE quillway_cursors SET origin = 'upgraded'
      WHERE age(xmin) < (SELECT age(k.xmin) FROM pg_constraint AS k WHERE conrelid = 'quillway_cursors'::regclass AND contype = 'p');
  END IF;
  DROP FUNCTION IF EXISTS quillway_carry_over(bytea, text), quillway_check_credit(bytea, bytea, bigint, bigint, bigint),
    quillway_move_cursor(bytea, bytea, bigint, bigint, bigint, bigint, bigint, bigint, bigint);
  IF pg_typeof((NULL::quillway_orders).ref) = 'bytea'::regtype THEN
    RETURN;
  END IF;

  -- Replicas of version 1 write only through these, so those that still run can do nothing more.
  DROP FUNCTION quillway_durable, quillway_open, quillway_claim, quillway_hold, quillway_release, quillway_save, quillway_decide,
    quillway_place, quillway_find_orders, quillway_find_transfers, quillway_pending, quillway_lock_cursor, quillway_move_cursor;
  -- Their wallets took nonces on trust in a store that was filled from elsewhere. So a checkpoint goes back to the first nonce
  -- that has no transfer, above those that a record of Reconcile has settled.
  UPDATE quillway_accounts SET term = NULL, leased_until = '-infinity', checkpoint = least(coalesce(checkpoint, 0), (
    SELECT min(nonce + 1) FROM (
      SELECT nonce, lead(nonce) OVER (ORDER BY nonce) AS next FROM (SELECT nonce FROM quillway_transfers WHERE account = id UNION ALL SELECT -1) AS stored
    ) AS pairs
    WHERE (next IS NULL OR next > nonce + 1) AND nonce >= (
      SELECT coalesce(max(nonce), -1) FROM quillway_transfers WHERE account = id AND ref IS NULL AND position('reconciled' IN transfer) > 0)));

  go_encoding := coalesce(
    nullif(pg_client_encoding(), 'UTF8'),
    (SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) AS setting
      WHERE setting LIKE 'client_encoding=%' AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
    getdatabaseencoding());

  -- What a caller said, if its connection had this encoding. It is null if no caller can have said that.
  CREATE FUNCTION quillway_reading(stored text, encoding name) RETURNS bytea LANGUAGE plpgsql AS $$
  BEGIN
    RETURN convert(convert_to(stored, encoding), 'UTF8', 'UTF8');
  EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
    RETURN NULL;
  END $$;

  -- Each ref and name that may mean something other than its bytes. Go's reading comes first, as other text is seldom valid UTF-8.
  -- The table is unlogged so that no publication includes it.
  CREATE UNLOGGED TABLE quillway_readings AS
    SELECT account, is_ref, stored, convert_to(stored, getdatabaseencoding()) AS bytes, false AS is_twin,
      coalesce(quillway_reading(stored, go_encoding), quillway_reading(stored, 'UTF8'), convert_to(stored, getdatabaseencoding())) AS meant,
      quillway_reading(stored, 'UTF8') AS alias
    FROM (
      SELECT account, true, ref FROM quillway_orders UNION SELECT account, true, ref FROM quillway_transfers
      UNION SELECT account, false, name FROM quillway_cursors
    ) AS texts (account, is_ref, stored)
    WHERE (go_encoding <> 'UTF8' OR getdatabaseencoding() <> 'UTF8') AND stored ~ '[^[:ascii:]]';

  -- Of two rows for one ref, the one that has gone further keeps it. Its twin stays under another ref, and is not signed.
  UPDATE quillway_readings AS r SET is_twin = true, alias = nullif(alias, meant), meant = meant || convert_to(' (twin ' || md5(bytes) || ')', 'UTF8')
    FROM (
      SELECT r.account, stored, row_number() OVER (PARTITION BY r.account, meant ORDER BY
        CASE WHEN o.status = 'confirmed' THEN 0 WHEN o.status = 'rejected' THEN 2 WHEN t.ref IS NOT NULL THEN 1 ELSE 3 END, o.position) AS place
      FROM quillway_readings AS r
        LEFT JOIN quillway_orders AS o ON (o.account, o.ref) = (r.account, stored)
        LEFT JOIN quillway_transfers AS t ON (t.account, t.ref) = (r.account, stored)
      WHERE is_ref
    ) AS ranked
    WHERE is_ref AND (r.account, r.stored) = (ranked.account, ranked.stored) AND place > 1;

  ALTER TABLE quillway_orders
    ALTER ref TYPE bytea USING convert_to(ref, getdatabaseencoding()),
    ALTER reason DROP DEFAULT, ALTER reason TYPE bytea USING convert_to(reason, getdatabaseencoding()), ALTER reason SET DEFAULT '',
    ADD even_if_frozen boolean NOT NULL DEFAULT false, ADD alias bytea, ADD origin text NOT NULL DEFAULT '';
  ALTER TABLE quillway_transfers ALTER ref TYPE bytea USING convert_to(ref, getdatabaseencoding());
  ALTER TABLE quillway_cursors ALTER name TYPE bytea USING convert_to(name, getdatabaseencoding());

  DECLARE
    r record;
  BEGIN
    -- Twins go first, to free the refs that others take.
    FOR r IN SELECT * FROM quillway_readings WHERE is_ref ORDER BY is_twin DESC, length(bytes) LOOP
      UPDATE quillway_transfers SET ref = r.meant, alias = nullif(r.alias, r.meant) WHERE account = r.account AND ref = r.bytes;
      IF r.is_twin AND NOT FOUND THEN
        UPDATE quillway_orders SET status = 'rejected', reason = 'another order has its ref'
          WHERE account = r.account AND ref = r.bytes AND status = 'pending';
      END IF;
      UPDATE quillway_orders SET ref = r.meant, alias = nullif(r.alias, r.meant) WHERE account = r.account AND ref = r.bytes;
    END LOOP;
  END;

  -- A name goes on from the furthest cursor that it may have had, since all before that has been credited.
  INSERT INTO quillway_cursors
    SELECT DISTINCT ON (c.account, reading) c.account, reading, height, index, balance, nonce, gap_height, gap_balance, gap_nonce, not_before, skips, origin
    FROM quillway_cursors AS c JOIN quillway_readings AS r ON NOT is_ref AND (r.account, bytes) = (c.account, name),
      unnest(ARRAY[meant, alias]) AS reading
    WHERE reading IS NOT NULL ORDER BY c.account, reading, height DESC, index DESC
    ON CONFLICT (account, name) DO UPDATE SET (height, index, balance, nonce, gap_height, gap_balance, gap_nonce, origin) =
      (excluded.height, excluded.index, excluded.balance, excluded.nonce, excluded.gap_height, excluded.gap_balance, excluded.gap_nonce, excluded.origin);

  DROP TABLE quillway_readings;
  DROP FUNCTION quillway_reading;
END $upgrade$;

-- What the replicas of a service share. The Go package and the TypeScript package both run this file, after upgrade.sql.
--
-- Any replica places orders. One at a time holds the account's lease, and pays them with an ordinary wallet. Every write of
-- that replica names its term, so none can be committed once another has the lease. But for a cursor's, each lock lasts for
-- one statement with a short result, so a replica that freezes keeps none.
--
-- Two statements of one replica may reach different servers, through a pooler, a failover or a restore. So each statement
-- checks what it relies on. It names its account by key, which is the chain's id and then the address, since a restore can give
-- an account's id to another. Refs, names and reasons are UTF-8 in bytea, which no encoding of a database or connection alters.

CREATE TABLE IF NOT EXISTS quillway_accounts (
  id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  chain bytea NOT NULL,
  address bytea NOT NULL,
  term text, -- random, and new for each claim of the lease
  leased_until timestamptz NOT NULL DEFAULT '-infinity',
  saved bigint NOT NULL DEFAULT 0, -- counts its transfers
  decided bigint NOT NULL DEFAULT 0, -- rises whenever orders are decided
  checkpoint bigint, -- the wallet's
  UNIQUE (chain, address)
);
-- Ids start at random, so that a dump which is loaded over these tables gives its rows to none of their accounts.
SELECT setval(ids, (1e6 + random() * 1e9)::integer) FROM pg_get_serial_sequence('quillway_accounts', 'id') AS ids
  WHERE NOT EXISTS (SELECT FROM quillway_accounts);

CREATE TABLE IF NOT EXISTS quillway_orders (
  account integer,
  ref bytea,
  position bigint GENERATED ALWAYS AS IDENTITY, -- an account's rise in the order of their commits
  receiver bytea NOT NULL,
  amount bigint NOT NULL,
  memo bytea NOT NULL,
  status text NOT NULL DEFAULT 'pending', -- and then confirmed or rejected, for good
  reason bytea NOT NULL DEFAULT '',
  transfer_id text NOT NULL DEFAULT '',
  height bigint NOT NULL DEFAULT 0,
  even_if_frozen boolean NOT NULL DEFAULT false,
  alias bytea, -- a second ref, where upgrade.sql could not tell which was meant
  origin text NOT NULL DEFAULT '', -- from quillway_stamp, when it was placed
  PRIMARY KEY (account, ref)
);
CREATE INDEX IF NOT EXISTS quillway_orders_account_position_idx ON quillway_orders (account, position) WHERE status = 'pending';
CREATE INDEX IF NOT EXISTS quillway_orders_account_alias_idx ON quillway_orders (account, alias) WHERE alias IS NOT NULL;

-- The wallet's store: all that the account has signed.
CREATE TABLE IF NOT EXISTS quillway_transfers (
  account integer,
  nonce bigint,
  position bigint,
  ref bytea,
  transfer bytea NOT NULL,
  alias bytea,
  PRIMARY KEY (account, nonce, position),
  UNIQUE (account, ref)
);
CREATE INDEX IF NOT EXISTS quillway_transfers_account_alias_idx ON quillway_transfers (account, alias) WHERE alias IS NOT NULL;

-- Every payment to the account before a cursor has been credited. The balances and nonces are null where they are not known.
CREATE TABLE IF NOT EXISTS quillway_cursors (
  account integer,
  name bytea,
  height bigint NOT NULL DEFAULT 0,
  index bigint NOT NULL DEFAULT 0,
  balance bigint,
  nonce bigint,
  gap_height bigint,
  gap_balance bigint,
  gap_nonce bigint,
  not_before timestamptz, -- if its first deposit is older, that may have been credited or skipped under a cursor that is lost
  skips numrange[] NOT NULL DEFAULT '{}', -- the places that it has been moved over with no credit
  origin text NOT NULL DEFAULT '', -- from quillway_trust_cursor
  PRIMARY KEY (account, name)
);

-- Has this transaction survive a crash or a failover, whatever the server's default is. A warning is the only sign of a cancelled
-- wait for the standby, so both packages take one for a failure.
CREATE OR REPLACE FUNCTION quillway_durable() RETURNS void LANGUAGE sql AS $$
  SELECT set_config('client_min_messages', 'warning', true);
  SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') <> 'remote_apply'
$$;

-- Gives null for an account that the database lacks. It fails on a standby, whose answers may be stale.
CREATE OR REPLACE FUNCTION quillway_account(the_key bytea) RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF current_setting('transaction_read_only')::boolean THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'this server is read-only, and replicas need the primary';
  ELSIF length(the_key) <= 32 THEN
    RAISE 'Quillway''s tables are of a later release than this replica; upgrade it';
  END IF;
  RETURN (SELECT id FROM quillway_accounts WHERE chain = substr(the_key, 1, 32) AND address = substr(the_key, 33));
END $$;

-- Changes when the orders are moved to another table or cluster, and in its last part when a standby is promoted.
CREATE OR REPLACE FUNCTION quillway_origin(with_timeline boolean) RETURNS text LANGUAGE sql AS $$
  SELECT format('%s/%s/%s', system_identifier, 'quillway_orders'::regclass::oid,
    CASE WHEN with_timeline THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END) FROM pg_control_system()
$$;

-- Names this transaction and this server. Any promotion counts, since a restore to a point in time looks like one that lost nothing.
CREATE OR REPLACE FUNCTION quillway_stamp() RETURNS text LANGUAGE sql AS $$
  SELECT format('%s@%s', txid_current() % 4294967296, quillway_origin(true))
$$;

-- Says whether a row is where it was written. A copy, however it was loaded, has another xmin than the transaction that it names.
CREATE OR REPLACE FUNCTION quillway_is_original(its_xmin xid, stamp text, the_origin text) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT starts_with(format('%s@%s', its_xmin, the_origin), nullif(stamp, ''))
$$;

-- Such an order may have been rejected or paid in a commit that is lost. It is not paid until a caller sends it again.
CREATE OR REPLACE FUNCTION quillway_is_in_doubt(o quillway_orders, the_origin text DEFAULT quillway_origin(true)) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF o.status <> 'pending' THEN
    RETURN false;
  ELSIF (SELECT quillway_is_original(xmin, origin, the_origin) FROM quillway_orders WHERE account = o.account AND ref = o.ref) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM quillway_transfers WHERE account = o.account AND ref = o.ref);
END $$;

-- psql loads what it can of a dump, so its accounts may have been refused while its other rows and the service's credits were not.
CREATE OR REPLACE FUNCTION quillway_check_whole() RETURNS void LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
  IF EXISTS (
    SELECT FROM unnest((SELECT ARRAY[min(account), max(account)] FROM quillway_cursors) || (SELECT ARRAY[min(account), max(account)] FROM quillway_orders)) AS used
    WHERE used IS NOT NULL AND NOT EXISTS (SELECT FROM quillway_accounts WHERE id = used OFFSET 0)
  ) THEN
    RAISE 'there are orders or cursors of an account that quillway_accounts lacks, as when a dump is loaded after a replica has made the tables; stop all replicas, and load it again into an empty database';
  END IF;
END $$;

-- Adds the account if it is new, or a restore has lost it. Each ON CONFLICT in this file names its columns, so that it fails
-- while a dump is being restored: the indexes come after the last row.
CREATE OR REPLACE FUNCTION quillway_add_account(the_key bytea) RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
  PERFORM quillway_durable();
  INSERT INTO quillway_accounts (chain, address) SELECT substr(the_key, 1, 32), substr(the_key, 33) WHERE quillway_account(the_key) IS NULL
    ON CONFLICT (chain, address) DO NOTHING;
  RETURN quillway_account(the_key);
END $$;

-- A commit that the standby lacks can be read once its wait is cancelled, or the server has restarted. Locking a row is a write,
-- so this transaction will end only when the standby has all that it has read.
CREATE OR REPLACE FUNCTION quillway_await_standby(the_account integer) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_durable() FROM quillway_accounts WHERE id = the_account AND current_setting('synchronous_standby_names') <> '' FOR KEY SHARE
$$;

-- Gives a replica its account. It adds none whose address has one on another network: if this one was founded from its balances,
-- its refs are still paid, even those that a restore has lost, and deposits beyond its cursors are still owed.
CREATE OR REPLACE FUNCTION quillway_need_account(the_key bytea) RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
  IF quillway_account(the_key) IS NULL THEN
    PERFORM FROM quillway_accounts WHERE address = substr(the_key, 33) AND chain <> substr(the_key, 1, 32);
    IF FOUND THEN
      RAISE USING MESSAGE = (
        SELECT format('this address is not new. If it has orders on another network, they could be paid again here, and a cursor may have missed deposits there. '
            'Its chain ids so far, latest first, are %s. '
            'If this network goes on from one of them, run this with that id last: SELECT quillway_carry_over(decode(%L, ''hex''), %L); '
            'if not, run SELECT quillway_add_account(decode(%2$L, ''hex''))',
          string_agg(encode(chain, 'hex'), ', ' ORDER BY id DESC), encode(the_key, 'hex'), (array_agg(encode(chain, 'hex') ORDER BY id DESC))[1])
        FROM quillway_accounts WHERE address = substr(the_key, 33) AND chain <> substr(the_key, 1, 32));
    END IF;
  END IF;
  RETURN quillway_add_account(the_key);
END $$;

-- The refs that a reconcile has named, or that were paid through the store itself. It leaves out those that wallets make for their own use.
CREATE OR REPLACE FUNCTION quillway_unordered(the_account integer) RETURNS SETOF quillway_transfers LANGUAGE sql STABLE AS $$
  SELECT * FROM quillway_transfers AS t WHERE account = the_account AND encode(ref, 'escape') !~ '^instead of [0-9a-f]{64}$'
    AND NOT EXISTS (SELECT FROM quillway_orders WHERE account = the_account AND ref = t.ref)
$$;

-- Reads an order's terms from a transfer's bytes.
CREATE OR REPLACE FUNCTION quillway_terms(transfer bytea) RETURNS TABLE (receiver bytea, amount bigint, memo bytea) LANGUAGE sql IMMUTABLE AS $$
  SELECT substr(transfer, 34, 32), ('x' || encode(substr(transfer, 66, 8), 'hex'))::bit(64)::bigint, substr(transfer, 99, get_byte(transfer, 97))
$$;

-- Earlier versions let an order with other terms take a ref that had only a transfer. The true order can be placed once that is gone.
SELECT quillway_durable();
DELETE FROM quillway_orders AS o USING quillway_transfers AS t WHERE (t.account, t.ref) = (o.account, o.ref) AND status <> 'confirmed'
  AND (o.receiver, o.amount, o.memo) <> (SELECT * FROM quillway_terms(transfer));

-- Gives each ref of quillway_unordered a pending order. A person runs it.
CREATE OR REPLACE FUNCTION quillway_list_as_orders(the_account integer) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_durable();
  INSERT INTO quillway_orders (account, ref, alias, receiver, amount, memo)
    SELECT account, ref, alias, terms.* FROM quillway_unordered(the_account), quillway_terms(transfer) AS terms
$$;

-- Adds an account with the orders that its address has had decided on one other network. A person runs it.
--
-- The new chain cannot show what a restore has lost, and nothing in the tables shows that there was none. So it always asks.
CREATE OR REPLACE FUNCTION quillway_carry_over(the_key bytea, earlier_chain text, lacks_nothing boolean DEFAULT false, all_is_credited boolean DEFAULT false)
  RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_add_account(the_key);
  earlier integer := quillway_account(decode(earlier_chain, 'hex') || substr(the_key, 33));
  the_origin text := quillway_origin(true);
  again text := format('SELECT quillway_carry_over(decode(%L, ''hex''), %L, lacks_nothing => %%s, all_is_credited => %%s)', encode(the_key, 'hex'), earlier_chain);
  doubtful bytea;
  last_paid bytea;
  cursors text;
BEGIN
  IF earlier IS NULL OR earlier = the_account THEN
    RAISE 'this address has no account on another network with the chain id %', earlier_chain;
  END IF;
  SELECT ref INTO doubtful FROM quillway_unordered(earlier) LIMIT 1;
  IF FOUND THEN
    RAISE 'the ref "%" has a transfer on the earlier network and no order, as after a reconcile. Run SELECT quillway_list_as_orders(%); then carry over again',
      encode(doubtful, 'escape'), earlier;
  END IF;
  SELECT ref INTO doubtful FROM quillway_orders JOIN quillway_transfers USING (account, ref) WHERE account = earlier AND status NOT IN ('confirmed', 'rejected') LIMIT 1;
  IF FOUND THEN
    RAISE 'the order "%" was signed on the earlier network, and is still pending; in quillway_orders, set the status of each such order to confirmed or rejected, as that network''s last blocks show',
      encode(doubtful, 'escape');
  END IF;
  IF lacks_nothing IS NOT TRUE THEN
    SELECT ref INTO last_paid FROM quillway_orders WHERE account = earlier AND status = 'confirmed' ORDER BY position DESC LIMIT 1;
    RAISE 'if these tables were ever restored, they may lack refs that the earlier network paid, and %. Compare that with your own records, and give each ref that they lack a confirmed row in quillway_orders, with the account %. Then run %',
      coalesce('the last that they have as paid is "' || encode(last_paid, 'escape') || '"', 'they have none as paid'), earlier, format(again, 'true', all_is_credited::text);
  END IF;
  SELECT ref INTO doubtful FROM quillway_orders
    WHERE account = earlier AND status NOT IN ('confirmed', 'rejected') AND quillway_is_original(xmin, origin, the_origin) IS NOT TRUE LIMIT 1;
  IF FOUND THEN
    RAISE 'the order "%" is pending, and may have been paid after a backup was made; in quillway_orders, set the status of each such order of the account % to confirmed or rejected, or delete it if it was never decided',
      encode(doubtful, 'escape'), earlier;
  END IF;
  SELECT string_agg(format('"%s" at height %s, index %s, with the balance %s', encode(name, 'escape'), height, index, coalesce(balance::text, 'unknown')), ', and ')
    INTO cursors FROM quillway_cursors WHERE account = earlier;
  IF all_is_credited IS NOT TRUE AND cursors IS NOT NULL THEN
    RAISE 'crediting on the earlier network stopped for %. Any later deposit is in this network''s opening balance, and no replica will credit it. Compare the balances, and credit those by hand. Then run %',
      cursors, format(again, lacks_nothing::text, 'true');
  END IF;
  INSERT INTO quillway_orders (account, ref, receiver, amount, memo, status, reason, transfer_id, height, alias)
    SELECT the_account, ref, receiver, amount, memo, status, reason, transfer_id, height, alias FROM quillway_orders WHERE account = earlier AND status <> 'pending'
    ORDER BY position ON CONFLICT (account, ref) DO NOTHING;
END $$;

-- Refuses an account that another schema has too, since each schema would pay its orders and credit its deposits.
CREATE OR REPLACE FUNCTION quillway_open_account(the_key bytea, the_version integer, is_devnet boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  other regnamespace;
  is_there boolean;
BEGIN
  IF the_version <> quillway_version() THEN
    RAISE 'Quillway''s tables have version %, and this replica knows version %; upgrade it', quillway_version(), the_version;
  END IF;
  PERFORM quillway_check_whole();
  FOR other IN SELECT relnamespace FROM pg_class WHERE relname = 'quillway_accounts' AND relkind = 'r' AND oid <> 'quillway_accounts'::regclass LOOP
    BEGIN
      EXECUTE format('SELECT EXISTS (SELECT FROM %s.quillway_accounts WHERE chain = $1 AND address = $2)', other)
        INTO is_there USING substr(the_key, 1, 32), substr(the_key, 33);
    EXCEPTION WHEN insufficient_privilege THEN
      RAISE 'the schema % may have this account too; give all its replicas one search_path, or let this role read %.quillway_accounts', other, other;
    END;
    IF is_there THEN
      RAISE 'the schema % has this account too, so it would be paid and credited twice; keep it in one schema, and give all its replicas that search_path', other;
    END IF;
  END LOOP;
  PERFORM CASE WHEN is_devnet THEN quillway_add_account(the_key) ELSE quillway_need_account(the_key) END;
END $$;

-- Gives a row if the lease was free. One that ends too far ahead was given before the clock went back. Terms keep any claim safe.
CREATE OR REPLACE FUNCTION quillway_claim_lease(the_key bytea, the_term text) RETURNS SETOF quillway_accounts LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_need_account(the_key);
BEGIN
  RETURN QUERY UPDATE quillway_accounts SET term = the_term, leased_until = clock_timestamp() + interval '3 s'
    WHERE id = the_account AND leased_until NOT BETWEEN now() AND clock_timestamp() + interval '3.5 s' RETURNING *;
END $$;

-- Gives the account. It fails if the term is over, or if this server lacks something that the term has written.
CREATE OR REPLACE FUNCTION quillway_in_term(the_key bytea, the_term text, was_saved bigint, was_decided bigint) RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  PERFORM FROM quillway_accounts WHERE id = the_account AND term = the_term AND saved >= was_saved AND decided >= was_decided;
  IF NOT FOUND THEN
    RAISE 'this replica no longer has the account''s lease';
  END IF;
  RETURN the_account;
END $$;

-- Renews the lease, and gives the account. A term writes one statement at a time, so here its counts must be exact.
CREATE OR REPLACE FUNCTION quillway_hold(the_key bytea, the_term text, was_saved bigint, was_decided bigint, the_checkpoint bigint)
  RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_accounts SET leased_until = clock_timestamp() + interval '3 s', checkpoint = the_checkpoint
    WHERE id = the_account AND term = the_term AND saved = was_saved AND decided = was_decided;
  IF NOT FOUND THEN
    RAISE 'this replica no longer has the account''s lease';
  END IF;
  RETURN the_account;
END $$;

CREATE OR REPLACE FUNCTION quillway_release(the_key bytea, the_term text) RETURNS void LANGUAGE sql AS $$
  UPDATE quillway_accounts SET term = NULL, leased_until = '-infinity' WHERE id = (SELECT quillway_account(the_key)) AND term = the_term
$$;

-- The loops, the limits and the settings below keep the planner to one probe of an index for each ref. A new table's statistics
-- would have it read the whole table, for a minute in which that may grow by 300,000 rows.

CREATE OR REPLACE FUNCTION quillway_order(the_account integer, the_ref bytea) RETURNS SETOF quillway_orders LANGUAGE sql STABLE AS $$
  SELECT * FROM quillway_orders WHERE account = the_account AND ref = the_ref
  UNION ALL SELECT * FROM quillway_orders WHERE account = the_account AND alias = the_ref LIMIT 1
$$;

CREATE OR REPLACE FUNCTION quillway_save(the_key bytea, the_term text, was_saved bigint, was_decided bigint, the_checkpoint bigint,
  nonces bigint[], refs bytea[], transfers bytea[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_hold(the_key, the_term, was_saved, was_decided, the_checkpoint);
  closed quillway_orders;
BEGIN
  SELECT o.* INTO closed FROM unnest(refs) AS wanted, quillway_order(the_account, wanted) AS o WHERE status <> 'pending' LIMIT 1;
  IF closed.status = 'rejected' THEN
    RAISE 'an order that was rejected cannot be paid; use a new ref';
  ELSIF FOUND THEN
    RAISE 'the order "%" is paid already, perhaps on an earlier network', encode(closed.ref, 'escape');
  END IF;
  INSERT INTO quillway_transfers SELECT the_account, nonce, was_saved + place, nullif(ref, ''), transfer
    FROM unnest(nonces, refs, transfers) WITH ORDINALITY AS records (nonce, ref, transfer, place);
  UPDATE quillway_accounts SET saved = was_saved + cardinality(transfers) WHERE id = the_account;
END $$;

CREATE OR REPLACE FUNCTION quillway_decide(the_key bytea, the_term text, was_saved bigint, was_decided bigint, the_checkpoint bigint,
  refs bytea[], statuses text[], reasons bytea[], ids text[], heights bigint[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_hold(the_key, the_term, was_saved, was_decided, the_checkpoint);
  result record;
BEGIN
  FOR result IN SELECT * FROM unnest(refs, statuses, reasons, ids, heights) AS results (ref, status, reason, id, height) LOOP
    -- To ask for 'pending' would let the planner read the index of all pending orders.
    UPDATE quillway_orders SET status = result.status, reason = result.reason, transfer_id = result.id, height = result.height
      WHERE account = the_account AND ref = result.ref AND status NOT IN ('confirmed', 'rejected');
    IF NOT FOUND THEN
      RAISE 'the order "%" is not pending on this server', encode(result.ref, 'escape');
    END IF;
  END LOOP;
  UPDATE quillway_accounts SET decided = decided + 1 WHERE id = the_account;
END $$;

-- A ref keeps its first order, or else the terms of its transfer. A caller who is refused for that relies on those, so the standby must have them.
CREATE OR REPLACE FUNCTION quillway_place(the_key bytea, refs bytea[], receivers bytea[], amounts bigint[], memos bytea[], evens_if_frozen boolean[])
  RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_need_account(the_key);
  the_origin text := quillway_origin(true);
  lasting text := quillway_stamp();
  again bytea;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('quillway_place'), the_account), quillway_await_standby(the_account);
  FOR again IN SELECT o.ref FROM unnest(refs, receivers, amounts, memos) AS given (ref, receiver, amount, memo), quillway_order(the_account, given.ref) AS o
    WHERE (o.receiver, o.amount, o.memo) = (given.receiver, given.amount, given.memo) AND quillway_is_in_doubt(o, the_origin)
  LOOP
    UPDATE quillway_orders SET origin = lasting, position = DEFAULT WHERE account = the_account AND ref = again;
  END LOOP;
  INSERT INTO quillway_orders (account, ref, alias, receiver, amount, memo)
    SELECT account, ref, alias, terms.* FROM unnest(refs) AS wanted, LATERAL (
      SELECT * FROM quillway_transfers WHERE account = the_account AND ref = wanted
      UNION ALL SELECT * FROM quillway_transfers WHERE account = the_account AND alias = wanted LIMIT 1) AS one, quillway_terms(transfer) AS terms
    ON CONFLICT (account, ref) DO NOTHING;
  INSERT INTO quillway_orders (account, origin, ref, receiver, amount, memo, even_if_frozen)
    SELECT the_account, lasting, * FROM unnest(refs, receivers, amounts, memos, evens_if_frozen) AS given (ref)
    WHERE NOT EXISTS (SELECT FROM quillway_orders WHERE account = the_account AND alias = given.ref OFFSET 0)
    ON CONFLICT (account, ref) DO NOTHING;
END $$;

CREATE OR REPLACE FUNCTION quillway_decided(the_key bytea) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  RETURN coalesce((SELECT decided FROM quillway_accounts WHERE id = the_account), 0);
END $$;

-- A rejection is given only once the standby has it, or a failover would open the order again. An order in doubt has the position 0.
CREATE OR REPLACE FUNCTION quillway_find_orders(the_key bytea, refs bytea[]) RETURNS SETOF quillway_orders LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_origin text := quillway_origin(true);
  found_as record;
  placed quillway_orders;
  any_rejected boolean := false;
BEGIN
  FOR found_as IN SELECT wanted, o FROM unnest(refs) AS wanted, quillway_order(the_account, wanted) AS o LOOP
    placed := found_as.o;
    any_rejected := any_rejected OR placed.status = 'rejected';
    IF quillway_is_in_doubt(placed, the_origin) THEN
      placed.position := 0;
    END IF;
    placed.ref := found_as.wanted;
    RETURN NEXT placed;
  END LOOP;
  PERFORM quillway_await_standby(the_account) WHERE any_rejected;
END $$;

CREATE OR REPLACE FUNCTION quillway_find_transfers(the_key bytea, the_term text, was_saved bigint, was_decided bigint, refs bytea[])
  RETURNS TABLE (ref bytea, transfer bytea) LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
BEGIN
  RETURN QUERY SELECT wanted, one.transfer FROM unnest(refs) AS wanted, LATERAL (
    SELECT t.transfer FROM quillway_transfers AS t WHERE account = the_account AND t.ref = wanted
    UNION ALL SELECT t.transfer FROM quillway_transfers AS t WHERE account = the_account AND alias = wanted LIMIT 1) AS one;
END $$;

CREATE OR REPLACE FUNCTION quillway_transfers_since(the_key bytea, the_term text, was_saved bigint, was_decided bigint, the_nonce bigint)
  RETURNS TABLE (transfer bytea) LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
BEGIN
  RETURN QUERY SELECT t.transfer FROM quillway_transfers AS t WHERE account = the_account AND nonce >= the_nonce ORDER BY position;
END $$;

-- Gives the orders after the last that the term has read. It fails if that one is lost, since new orders may then come before it.
CREATE OR REPLACE FUNCTION quillway_pending(the_key bytea, the_term text, was_saved bigint, was_decided bigint, after bigint, after_ref bytea, most integer)
  RETURNS SETOF quillway_orders LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
  the_origin text := quillway_origin(true);
BEGIN
  IF after > 0 AND NOT EXISTS (SELECT FROM quillway_order(the_account, after_ref) WHERE position = after) THEN
    RAISE 'the database has lost orders that this replica had read';
  END IF;
  RETURN QUERY SELECT * FROM quillway_orders AS o
    WHERE account = the_account AND status = 'pending' AND position > after AND NOT quillway_is_in_doubt(o, the_origin) ORDER BY position LIMIT most;
  IF FOUND THEN
    PERFORM quillway_await_standby(the_account);
  END IF;
END $$;

-- The orders that a lost transfer may have paid. Signed ones count too, since a restored payer may have signed them a second time.
CREATE OR REPLACE FUNCTION quillway_unsigned(the_key bytea, the_term text, was_saved bigint, was_decided bigint)
  RETURNS SETOF quillway_orders LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
BEGIN
  RETURN QUERY SELECT * FROM quillway_orders WHERE account = the_account AND status = 'pending';
END $$;

-- Says whether an order that is too small to open its receiver comes after a larger one that is still pending.
CREATE OR REPLACE FUNCTION quillway_awaits_opener(the_key bytea, the_ref bytea) RETURNS boolean LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_origin text := quillway_origin(true);
  small quillway_orders;
BEGIN
  SELECT * INTO small FROM quillway_order(the_account, the_ref);
  RETURN EXISTS (SELECT FROM quillway_orders AS o
    WHERE account = the_account AND status = 'pending' AND position < small.position AND receiver = small.receiver AND amount > small.amount
      AND NOT quillway_is_in_doubt(o, the_origin));
END $$;

-- Notes that a cursor lacks no Skip. That holds until its row is copied or changed by hand, or a standby is promoted that may lack
-- commits. A person runs it after that. It writes the row first to learn its xmin, which under a savepoint is not the transaction's id.
CREATE OR REPLACE FUNCTION quillway_trust_cursor(the_account integer, the_name bytea) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_durable();
  UPDATE quillway_cursors SET origin = '' WHERE account = the_account AND name = the_name;
  UPDATE quillway_cursors SET origin = format('%s@%s', xmin, quillway_origin(current_setting('synchronous_standby_names') = ''))
    WHERE account = the_account AND name = the_name
$$;
SELECT quillway_trust_cursor(account, name) FROM quillway_cursors WHERE origin = 'upgraded';

-- Locks a cursor until the transaction ends, which the server sees to if its replica stalls for 5 s.
--
-- A missing cursor is either new or lost. It passes for new if the account's deposits began within the hour, unless the replica
-- has known it and cannot tell where it began, or the service's own tables are missing too.
CREATE OR REPLACE FUNCTION quillway_lock_cursor(the_key bytea, the_name bytea, may_have_skipped boolean) RETURNS SETOF quillway_cursors LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_need_account(the_key);
BEGIN
  PERFORM set_config('idle_in_transaction_session_timeout', '5s', true), set_config('tcp_user_timeout', '5s', true);
  INSERT INTO quillway_cursors (account, name, not_before)
    SELECT the_account, the_name, CASE WHEN may_have_skipped THEN 'infinity'
      WHEN EXISTS (SELECT FROM pg_tables WHERE schemaname !~ '^(pg_|information_schema$)' AND tablename !~ '^quillway_') THEN now() - interval '1 hour'
      ELSE now() END
    WHERE NOT EXISTS (SELECT FROM quillway_cursors WHERE account = the_account AND name = the_name) ON CONFLICT (account, name) DO NOTHING;
  IF FOUND THEN
    PERFORM quillway_trust_cursor(the_account, the_name);
  END IF;
  RETURN QUERY SELECT * FROM quillway_cursors WHERE account = the_account AND name = the_name FOR UPDATE;
END $$;

-- A cursor's place as one number. A deposit's place is that of the cursor just after it.
CREATE OR REPLACE FUNCTION quillway_place_of(height bigint, index bigint) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT height * 1e19 + index';

-- The chain does not show a skip, so replicas remember a cursor's. This puts back any that a restore has lost, and gives them all.
-- The cursor is then no longer trusted, since the restore may have lost others.
CREATE OR REPLACE FUNCTION quillway_share_skips(the_key bytea, the_name bytea, remembered text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  seen numrange[] := nullif(remembered, '');
  kept numrange[] := (SELECT skips FROM quillway_cursors WHERE account = the_account AND name = the_name);
BEGIN
  IF NOT kept @> seen THEN
    PERFORM quillway_durable();
    UPDATE quillway_cursors SET skips = skips || ARRAY(SELECT unnest(seen) EXCEPT SELECT unnest(skips))
      WHERE account = the_account AND name = the_name RETURNING skips INTO kept;
  END IF;
  RETURN coalesce(kept, '{}');
END $$;

-- Fails if a cursor is before a place that it had reached. To go on would pass over the payments whose credits were lost.
-- It also fails if the cursor may have come from a backup, since nothing shows whether a Skip came after that.
CREATE OR REPLACE FUNCTION quillway_check_cursor(the_key bytea, the_name bytea, the_height bigint, the_index bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  kept record;
BEGIN
  SELECT height, index, quillway_is_original(xmin, origin, quillway_origin(true)) AS is_trusted INTO kept
    FROM quillway_cursors WHERE account = the_account AND name = the_name AND (height, index) >= (the_height, the_index);
  IF NOT FOUND THEN
    RAISE 'the cursor has gone back, as after a restore from a backup; receive again to credit what was lost';
  ELSIF kept.is_trusted IS NOT TRUE THEN
    RAISE 'this cursor was restored, moved or changed by hand, so it may lack a Skip. It is at height %, index %. If you have ever skipped to a later place, credit by hand the deposits up to there that were not skipped, and repeat that Skip. In any case, then run %',
      kept.height, kept.index, format('SELECT quillway_trust_cursor(%s, decode(%L, ''hex''))', the_account, encode(the_name, 'hex'));
  END IF;
END $$;

-- Says how many of the next deposits a cursor that has reached a place may credit, and fails if it may not credit the first.
-- It takes their places, and the date of the first in Unix milliseconds.
CREATE OR REPLACE FUNCTION quillway_check_credit(the_key bytea, the_name bytea, the_height bigint, the_index bigint, dated bigint, heights bigint[], indexes bigint[])
  RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_row text := format('account = %s AND name = decode(%L, ''hex'')', the_account, encode(the_name, 'hex'));
  skipped record;
BEGIN
  PERFORM quillway_check_whole(), quillway_check_cursor(the_key, the_name, the_height, the_index);
  PERFORM FROM quillway_cursors WHERE account = the_account AND name = the_name AND (height, index) = (0, 0) AND to_timestamp(dated / 1000.0) < not_before;
  IF FOUND THEN
    RAISE 'this cursor is new, and the account has older deposits, which may have been credited before. If a dump is yet to be loaded, stop all replicas and load it into an empty database. Otherwise skip to where crediting should begin, or to credit them all run: %',
      'UPDATE quillway_cursors SET not_before = NULL, origin = quillway_stamp() WHERE ' || the_row;
  END IF;
  SELECT number, upper(skip) AS until INTO skipped
    FROM quillway_cursors, unnest(skips) AS skip, unnest(heights, indexes) WITH ORDINALITY AS deposit (height, index, number)
    WHERE account = the_account AND name = the_name AND upper(skip) > quillway_place_of(the_height, the_index)
      AND skip @> quillway_place_of(deposit.height, deposit.index) ORDER BY number, until DESC LIMIT 1;
  IF skipped.number = 1 THEN
    RAISE 'the next deposit was skipped, and a restore has lost that. See that it has lost nothing which you credited by hand, and skip again to height %, index %. Or, to credit all that was skipped, stop all replicas and run: %',
      div(skipped.until, 1e19), mod(skipped.until, 1e19), 'UPDATE quillway_cursors SET skips = DEFAULT, origin = quillway_stamp() WHERE ' || the_row;
  END IF;
  RETURN coalesce(skipped.number - 1, cardinality(heights));
END $$;

-- Gives the cursor's skips. One that was not trusted stays so, since a person may have more Skips to repeat.
CREATE OR REPLACE FUNCTION quillway_move_cursor(bytea, bytea, bigint, bigint, bigint, bigint, bigint, bigint, bigint, is_skip boolean) RETURNS text LANGUAGE sql AS $$
  SELECT quillway_durable();
  UPDATE quillway_cursors SET (height, index, balance, nonce, gap_height, gap_balance, gap_nonce) = ($3, $4, $5, $6, $7, $8, $9),
    skips = skips || ARRAY(
      SELECT numrange(quillway_place_of(height, index), quillway_place_of($3, $4), '(]') WHERE is_skip AND (height, index) < ($3, $4) EXCEPT SELECT unnest(skips)),
    origin = CASE WHEN quillway_is_original(xmin, origin, quillway_origin(true)) THEN origin ELSE '' END
    WHERE account = (SELECT quillway_account($1)) AND name = $2;
  SELECT quillway_trust_cursor(account, name) FROM quillway_cursors WHERE account = (SELECT quillway_account($1)) AND name = $2 AND origin <> '';
  SELECT skips::text FROM quillway_cursors WHERE account = (SELECT quillway_account($1)) AND name = $2
$$;

-- It comes last, since the packages take it to mean that all the rest is there.
CREATE OR REPLACE FUNCTION quillway_version() RETURNS integer LANGUAGE sql AS 'SELECT 4';

SELECT set_config('search_path', path, true) FROM current_setting('quillway.search_path', true) AS path WHERE path <> '';
