-- What the replicas of a service share. The Go package and the TypeScript package both run this file, after upgrade.sql, receive.sql and queue.sql.
--
-- Any replica places orders. queue.sql pays them under rule version 4. Below that, one replica at a time holds the account's lease,
-- and pays them with an ordinary wallet. Every write of that replica names its term, so none can be committed once another has the lease.
-- But for a cursor's, each lock lasts for one statement with a short result, so a replica that freezes keeps none.
--
-- Two statements of one replica may reach different servers, through a pooler, a failover or a restore. So each statement
-- checks what it relies on. It names its account by key, which is the chain's id and then the address, since a restore can give
-- an account's id to another. Refs, names and reasons are UTF-8 in bytea, which no encoding of a database or connection alters.
--
-- No function takes or returns a table's row type. It would keep `pg_restore --clean` of an older dump from dropping that table.

CREATE TABLE IF NOT EXISTS quillway_accounts (
  id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  chain bytea NOT NULL,
  address bytea NOT NULL,
  term text, -- random, and new for each claim of the lease, until quillway_share_term sets the last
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
  -- The address. An order that is no plain payment goes on with kind:u8 and expires_ms:u64, and then has a hold's seconds:u32 and
  -- pocket, or a rekey's approval. So whatever compares, copies or restores an order's receiver does the same for those terms.
  receiver bytea NOT NULL,
  amount bigint NOT NULL,
  memo bytea NOT NULL,
  status text NOT NULL DEFAULT 'pending', -- and then confirmed or rejected, for good; but see quillway_give_up_blocks
  reason bytea NOT NULL DEFAULT '',
  transfer_id text NOT NULL DEFAULT '',
  height bigint NOT NULL DEFAULT 0,
  even_if_frozen boolean NOT NULL DEFAULT false,
  alias bytea, -- a second ref, where upgrade.sql could not tell which was meant
  origin text NOT NULL DEFAULT '', -- from quillway_stamp when it was placed, or 'refs' if only the chain can have decided it
  PRIMARY KEY (account, ref)
);
CREATE INDEX IF NOT EXISTS quillway_orders_account_position_idx ON quillway_orders (account, position) WHERE status = 'pending';
-- The pending freezes, unfreezes, admissions and rekeys.
CREATE INDEX IF NOT EXISTS quillway_orders_account_substr_idx ON quillway_orders (account, substr(receiver, 1, 32))
  WHERE status = 'pending' AND substr(receiver, 33, 1) IN ('\x02', '\x03', '\x05', '\x0a');
CREATE INDEX IF NOT EXISTS quillway_orders_account_reason_idx ON quillway_orders (account, reason) WHERE status = 'pending' AND reason <> '';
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

-- A row of quillway_orders.
DO $$ BEGIN
  CREATE TYPE quillway_order_row AS (account integer, ref bytea, position bigint, receiver bytea, amount bigint, memo bytea, status text,
    reason bytea, transfer_id text, height bigint, even_if_frozen boolean, alias bytea, origin text);
EXCEPTION WHEN duplicate_object THEN
END $$;

-- Has this transaction survive a crash or a failover, whatever the server's default is. A warning is the only sign of a cancelled
-- wait for the standby, so both packages take that one for a failure.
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

-- Changes when the orders are moved to another table, database or cluster, when a standby is promoted, and at every start of the server,
-- since restored files look just like one. Some hosted servers do not show their log. The database and the start come last, since
-- earlier releases' stamps end before those.
CREATE OR REPLACE FUNCTION quillway_origin() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  server text;
BEGIN
  BEGIN
    server := format('%s/%s/%s', (pg_control_system()).system_identifier, 'quillway_orders'::regclass::oid, left(pg_walfile_name(pg_current_wal_lsn()), 8));
  EXCEPTION WHEN feature_not_supported OR object_not_in_prerequisite_state OR insufficient_privilege OR undefined_function OR internal_error THEN
    server := format('%s/%s', extract(epoch FROM pg_postmaster_start_time()), 'quillway_orders'::regclass::oid);
  END;
  RETURN format('%s/%s/%s/', server, (SELECT oid FROM pg_database WHERE datname = current_database()), extract(epoch FROM pg_postmaster_start_time()));
END $$;

-- Names this transaction and this server. Any promotion counts, since a restore to a point in time looks like one that lost nothing.
CREATE OR REPLACE FUNCTION quillway_stamp() RETURNS text LANGUAGE sql AS $$
  SELECT format('%s@%s', txid_current() % 4294967296, quillway_origin())
$$;

-- Says whether a row is where it was written. A copy, however it was loaded, has another xmin than the transaction that it names.
CREATE OR REPLACE FUNCTION quillway_is_original(its_xmin xid, stamp text, the_origin text) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT starts_with(format('%s@%s', its_xmin, the_origin), nullif(stamp, ''))
$$;

-- Such an order may have been rejected or paid in a commit that is lost. It is not paid until a caller sends it again.
-- Restored files pass for the original if an earlier release has stamped them, and they cross the switch just as running tables do. So after it no stamp is believed.
CREATE OR REPLACE FUNCTION quillway_is_in_doubt(o record, the_origin text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF o.status <> 'pending' OR o.origin = 'refs' THEN
    RETURN false;
  ELSIF NOT quillway_pays_by_refs(o.account)
    AND (SELECT quillway_is_original(xmin, origin, the_origin) FROM quillway_orders WHERE account = o.account AND ref = o.ref) THEN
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
CREATE OR REPLACE FUNCTION quillway_unordered(the_account integer) RETURNS TABLE (account integer, ref bytea, alias bytea, transfer bytea) LANGUAGE sql STABLE AS $$
  SELECT account, ref, alias, transfer FROM quillway_transfers AS t WHERE account = the_account AND encode(ref, 'escape') !~ '^instead of [0-9a-f]{64}$'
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

-- Earlier versions rejected a row whose ref had paid an order of another kind. Once it is settled again, it has the terms that were paid.
UPDATE quillway_orders SET status = 'pending', reason = '' WHERE status = 'rejected' AND reason = 'ref_reused' AND origin = 'refs';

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
  the_origin text := quillway_origin();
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
  SELECT ref INTO doubtful FROM quillway_orders JOIN quillway_transfers USING (account, ref) WHERE account = earlier AND status NOT IN ('confirmed', 'rejected', 'lost') LIMIT 1;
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
    WHERE account = earlier AND status NOT IN ('confirmed', 'rejected', 'lost') AND quillway_is_original(xmin, origin, the_origin) IS NOT TRUE LIMIT 1;
  IF FOUND THEN
    RAISE 'the order "%" is pending, and may have been paid after a backup was made; in quillway_orders, set the status of each such order of the account % to confirmed or rejected, or delete it if it was never decided',
      encode(doubtful, 'escape'), earlier;
  END IF;
  SELECT string_agg(format('"%s" at height %s, index %s, with the balance %s and %s deposits in set_aside', encode(name, 'escape'), height, index,
      coalesce(balance::text, 'unknown'), (SELECT count(*) FROM jsonb_each(set_aside))), ', and ')
    INTO cursors FROM quillway_cursors WHERE account = earlier;
  IF all_is_credited IS NOT TRUE AND cursors IS NOT NULL THEN
    RAISE 'crediting on the earlier network stopped for %. Any later deposit is in this network''s opening balance, and no replica will credit it. Compare the balances, and credit by hand those that its plan does not skip. Money that came back from pockets is in that balance too, as that of every hold which was still open, and is no deposit. Then run %',
      cursors, format(again, lacks_nothing::text, 'true');
  END IF;
  INSERT INTO quillway_orders (account, ref, receiver, amount, memo, even_if_frozen, status, reason, transfer_id, height, alias, origin)
    SELECT the_account, ref, receiver, amount, memo, even_if_frozen, replace(status, 'lost', 'pending'), reason, transfer_id, height, alias,
      CASE status WHEN 'lost' THEN 'refs' ELSE '' END
    FROM quillway_orders WHERE account = earlier AND status <> 'pending' ORDER BY position ON CONFLICT (account, ref) DO NOTHING;
END $$;

-- The orders that a network paid above its last block. A row that it had from a still earlier network has that one's height, and no origin.
CREATE OR REPLACE FUNCTION quillway_lost_orders(earlier_key bytea, last_height bigint)
  RETURNS TABLE (ref bytea, receiver bytea, amount bigint, height bigint, transfer_id text) LANGUAGE sql STABLE AS $$
  SELECT ref, receiver, amount, height, transfer_id FROM quillway_orders AS o
    WHERE account = (SELECT quillway_account(earlier_key)) AND status = 'confirmed' AND height > last_height
      AND (origin <> '' OR EXISTS (SELECT FROM quillway_transfers WHERE account = o.account AND ref = o.ref))
    ORDER BY position
$$;

-- Refuses an account whose tables have payments or credits of blocks that its network's founders gave up, carried over or not.
CREATE OR REPLACE FUNCTION quillway_check_last_blocks(the_key bytea, earlier_key bytea, last_height bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  earlier integer := (SELECT id FROM quillway_accounts WHERE id = quillway_account(earlier_key) AND term IS DISTINCT FROM 'refs ended');
  named text := format('decode(%L, ''hex''), %s', encode(earlier_key, 'hex'), last_height);
  orders text;
  cursors text;
BEGIN
  IF earlier IS NULL THEN
    RETURN;
  END IF;
  SELECT format(' These orders were told as confirmed, and their receivers have nothing (%s in all): %s. SELECT * FROM quillway_lost_orders(%s) lists them. '
      'They will be paid on this network; for any that you have made good in another way, first set height to 0 in quillway_orders.',
      count(*), array_to_string((array_agg('"' || encode(ref, 'escape') || '"'))[1:20], ', '), named)
    INTO orders FROM quillway_lost_orders(earlier_key, last_height) HAVING count(*) > 0;
  SELECT string_agg(format(' The cursor "%s" has passed blocks %s to %s, whose deposits nobody has, so take their credits back.',
      encode(name, 'escape'), last_height + 1, height - (index = 0)::integer), '')
    INTO cursors FROM quillway_cursors WHERE account = earlier AND (height, index) > (last_height + 1, 0);
  IF coalesce(orders, cursors) IS NOT NULL THEN
    RAISE 'this network goes on from block % of the earlier one, and all later blocks are lost.% Then run SELECT quillway_give_up_blocks(decode(%, ''hex''), %)',
      last_height, concat(orders, cursors), quote_literal(encode(the_key, 'hex')), named;
  END IF;
  UPDATE quillway_accounts SET term = 'refs ended' WHERE id = earlier; -- so that no later start reads all its orders
END $$;

-- Has the lost orders paid again, and takes the earlier network's cursors back to its end. A person runs it.
CREATE OR REPLACE FUNCTION quillway_give_up_blocks(the_key bytea, earlier_key bytea, last_height bigint) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_durable();
  UPDATE quillway_orders AS o SET status = 'pending', origin = 'refs', transfer_id = '', height = 0 FROM quillway_lost_orders(earlier_key, last_height) AS lost
    WHERE account = (SELECT quillway_account(the_key)) AND (o.ref, o.transfer_id, o.status) = (lost.ref, lost.transfer_id, 'confirmed');
  UPDATE quillway_orders SET status = 'lost', transfer_id = '', height = 0
    WHERE account = (SELECT quillway_account(earlier_key)) AND ref IN (SELECT ref FROM quillway_lost_orders(earlier_key, last_height));
  UPDATE quillway_cursors SET height = last_height + 1, index = 0, balance = NULL, nonce = NULL,
      set_aside = set_aside - ARRAY(SELECT key FROM jsonb_each(set_aside) WHERE (value->>'height')::bigint > last_height)
    WHERE account = (SELECT quillway_account(earlier_key)) AND (height, index) > (last_height + 1, 0)
$$;

-- Refuses an account that another schema has too, since each schema would pay its orders and credit its deposits.
CREATE OR REPLACE FUNCTION quillway_open_account(the_key bytea, the_version integer, is_devnet boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  other regnamespace;
  is_there boolean;
BEGIN
  IF the_version NOT BETWEEN 5 AND quillway_version() THEN -- versions 5 and 6 have the same tables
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

CREATE OR REPLACE FUNCTION quillway_pays_by_refs(the_account integer) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM quillway_accounts WHERE id = the_account AND starts_with(term, 'refs '))
$$;

-- Gives a row if the lease was free. One that ends too far ahead was given before the clock went back. Terms keep any claim safe.
CREATE OR REPLACE FUNCTION quillway_claim_lease(the_key bytea, the_term text) RETURNS TABLE (saved bigint, decided bigint, checkpoint bigint) LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_need_account(the_key);
BEGIN
  IF quillway_pays_by_refs(the_account) THEN
    RAISE SQLSTATE 'QW002' USING MESSAGE = 'the network has switched to rule version 4, so the account has no lease; upgrade this replica';
  END IF;
  RETURN QUERY UPDATE quillway_accounts AS a SET term = the_term, leased_until = clock_timestamp() + interval '3 s'
    WHERE id = the_account AND starts_with(term, 'refs ') IS NOT TRUE AND leased_until NOT BETWEEN now() AND clock_timestamp() + interval '3.5 s' RETURNING a.saved, a.decided, a.checkpoint;
END $$;

-- Gives the account. It fails if the term is over, or if this server lacks something that the term has written.
CREATE OR REPLACE FUNCTION quillway_in_term(the_key bytea, the_term text, was_saved bigint, was_decided bigint) RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  PERFORM FROM quillway_accounts WHERE id = the_account AND term = the_term AND saved >= was_saved AND decided >= was_decided;
  IF NOT FOUND THEN
    RAISE 'this replica no longer has the account''s lease, or the tables have been restored';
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

CREATE OR REPLACE FUNCTION quillway_order(the_account integer, the_ref bytea) RETURNS SETOF quillway_order_row LANGUAGE sql STABLE AS $$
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
  the_origin text := quillway_origin();
  lasting text := CASE WHEN quillway_pays_by_refs(the_account) THEN 'refs' ELSE quillway_stamp() END;
  again bytea;
  are_new boolean[];
  rekey record;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('quillway_place'), the_account), quillway_await_standby(the_account);
  IF EXISTS (SELECT FROM unnest(receivers) AS receiver WHERE substr(receiver, 33, 1) = '\x0a') THEN
    are_new := ARRAY(SELECT NOT EXISTS (SELECT FROM quillway_order(the_account, ref)) AND n = min(n) OVER (PARTITION BY ref)
      FROM unnest(refs) WITH ORDINALITY AS given (ref, n) ORDER BY n);
  END IF;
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
  -- A rekey whose ref had a row already has got no place in the queue. It stands just before the next order that has.
  FOR rekey IN SELECT given.* FROM unnest(refs, receivers, amounts, memos) WITH ORDINALITY AS given (ref, receiver, amount, memo, n),
    quillway_order(the_account, given.ref) AS o WHERE are_new IS NOT NULL AND quillway_rekey_has_failed(given, o)
  LOOP
    PERFORM quillway_bar_after_rekey(the_account, rekey.ref, rekey.receiver, min(o.position) - 1)
      FROM unnest(refs[rekey.n + 1:], are_new[rekey.n + 1:]) AS later (ref, is_new), quillway_order(the_account, later.ref) AS o WHERE is_new;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION quillway_decided(the_key bytea) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  RETURN coalesce((SELECT decided FROM quillway_accounts WHERE id = the_account), 0);
END $$;

-- A rejection is given only once the standby has it, or a failover would open the order again. An order in doubt has the position 0.
CREATE OR REPLACE FUNCTION quillway_find_orders(the_key bytea, refs bytea[]) RETURNS SETOF quillway_order_row LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_origin text := quillway_origin();
  found_as record;
  placed quillway_order_row;
  any_rejected boolean := false;
  bars bytea[];
BEGIN
  FOR found_as IN SELECT wanted, o FROM unnest(refs) AS wanted, quillway_order(the_account, wanted) AS o LOOP
    placed := found_as.o;
    bars := coalesce(bars, quillway_bars_in_force(the_account)); -- no older than the rows, which were committed with their bars
    IF placed.status <> 'pending' AND quillway_barred_by(found_as.wanted) = ANY (bars) THEN
      placed.status := 'pending';
      placed.reason := '';
      placed.origin := 'refs';
    END IF;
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

-- The payee of a hold's pocket, or else null.
CREATE OR REPLACE FUNCTION quillway_payee(receiver bytea) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN substr(receiver, 33, 1) = '\x06' THEN substr(receiver, 78, 32) END
$$;

-- Gives the orders after the last that the term has read. It fails if that one is lost, since new orders may then come before it.
--
-- The ledger takes transfers with refs in any order. So an order is held back while an earlier freeze, unfreeze, admission or rekey
-- of its receiver, or of its payee, is pending; but a freeze is urgent, and waits for no rekey. Such an order has the status 'held', and
-- is given only if that is asked for, or if its time has passed. An order that is barred goes only to a payer that asks for those, since
-- another would pay it, and it holds none back. The + 0 keeps the planner from reading all earlier orders.
CREATE OR REPLACE FUNCTION quillway_queue(the_key bytea, the_term text, was_saved bigint, was_decided bigint, after bigint, after_ref bytea, most integer,
  with_held boolean)
  RETURNS SETOF quillway_order_row LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
  the_origin text := quillway_origin();
  now_ms bytea := int8send((extract(epoch FROM now()) * 1000)::bigint);
BEGIN
  IF after > 0 AND NOT EXISTS (SELECT FROM quillway_order(the_account, after_ref) WHERE position = after) THEN
    RAISE 'the database has lost orders that this replica had read';
  END IF;
  RETURN QUERY SELECT account, ref, position, receiver, amount, memo, CASE WHEN waits THEN 'held' ELSE status END,
      reason, transfer_id, height, even_if_frozen, alias, origin
    FROM quillway_orders AS o LEFT JOIN LATERAL (
      SELECT true AS waits FROM quillway_orders AS e
      WHERE e.account = the_account AND e.status = 'pending' AND e.reason = '' AND substr(e.receiver, 33, 1) IN ('\x02', '\x03', '\x05', '\x0a')
        AND (substr(e.receiver, 33, 1), substr(o.receiver, 33, 1)) <> ('\x0a', '\x02')
        AND substr(e.receiver, 1, 32) IN (substr(o.receiver, 1, 32), quillway_payee(o.receiver)) AND e.position + 0 < o.position LIMIT 1) AS earlier ON true
    WHERE account = the_account AND status = 'pending' AND position > after AND NOT quillway_is_in_doubt(o, the_origin)
      AND (with_held OR reason = '' AND (waits IS NULL OR substr(receiver, 34, 8) BETWEEN int8send(1) AND now_ms))
    ORDER BY position LIMIT most;
  IF FOUND THEN
    PERFORM quillway_await_standby(the_account);
  END IF;
END $$;

-- For a payer that pays all that it is given, as one with a lease does.
CREATE OR REPLACE FUNCTION quillway_pending(the_key bytea, the_term text, was_saved bigint, was_decided bigint, after bigint, after_ref bytea, most integer)
  RETURNS SETOF quillway_order_row LANGUAGE sql AS $$
  SELECT * FROM quillway_queue(the_key, the_term, was_saved, was_decided, after, after_ref, most, false)
$$;

-- The orders that a lost transfer may have paid. Signed ones count too, since a restored payer may have signed them a second time.
CREATE OR REPLACE FUNCTION quillway_unsigned(the_key bytea, the_term text, was_saved bigint, was_decided bigint)
  RETURNS SETOF quillway_order_row LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_in_term(the_key, the_term, was_saved, was_decided);
BEGIN
  RETURN QUERY SELECT * FROM quillway_orders WHERE account = the_account AND status = 'pending';
END $$;

-- Says whether an earlier pending order may yet make an order's receiver able to take it: one that is larger, or of another kind, or
-- is to its payee.
CREATE OR REPLACE FUNCTION quillway_awaits_opener(the_key bytea, the_ref bytea) RETURNS boolean LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_origin text := quillway_origin();
  small quillway_orders;
BEGIN
  SELECT * INTO small FROM quillway_order(the_account, the_ref);
  RETURN EXISTS (SELECT FROM quillway_orders AS o
    WHERE account = the_account AND status = 'pending' AND position < small.position
      AND (substr(receiver, 1, 32) = substr(small.receiver, 1, 32) AND (amount > small.amount OR substr(receiver, 33, 1) > '\x01')
        OR substr(receiver, 1, 32) = quillway_payee(small.receiver))
      AND NOT quillway_is_in_doubt(o, the_origin));
END $$;

-- It comes last, since the packages take it to mean that all the rest is there. A dump of version 1 replaces the tables, and not this.
CREATE OR REPLACE FUNCTION quillway_version() RETURNS integer LANGUAGE sql STABLE AS $$
  SELECT CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('quillway_orders') AND attname = 'ref' AND atttypid = 'text'::regtype) THEN 1 ELSE 6 END
$$;

SELECT set_config('search_path', path, true) FROM current_setting('quillway.search_path', true) AS path WHERE path <> '';
