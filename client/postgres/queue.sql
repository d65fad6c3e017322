-- Paying under rule version 4. The chain pays a ref once, so quillway_orders is a plain queue from which every replica with the key
-- pays at once, and a row only repeats what a confirmed transfer says. schema.sql has the conventions.

-- The wallet's book: a cache of the transfers that each account has sent. A checkpoint says that it has all of them up to a height, so
-- the two share a table, and no load brings one without the other. Never delete some of an account's rows.
CREATE TABLE IF NOT EXISTS quillway_book (
  owner bytea, -- the account's key, since a restore of an older dump leaves this table and changes ids
  ref bytea, -- as the chain has it. This and the id are empty in the checkpoint's row
  id bytea,
  height bigint NOT NULL,
  time_ms bigint NOT NULL,
  transfer bytea, -- only an entry has these two
  block_hash bytea,
  nonce bigint, -- and only the checkpoint these four
  fenced boolean,
  unread bigint,
  settled bigint,
  PRIMARY KEY (owner, ref, id)
);
CREATE INDEX IF NOT EXISTS quillway_book_owner_height_idx ON quillway_book (owner, height) WHERE id <> '';

DO $$ BEGIN
  CREATE TYPE quillway_book_row AS (owner bytea, ref bytea, id bytea, height bigint, time_ms bigint, transfer bytea, block_hash bytea,
    nonce bigint, fenced boolean, unread bigint, settled bigint);
EXCEPTION WHEN duplicate_object THEN
END $$;

-- Ends the lease for good, and gives the term that all replicas then share. Nothing more can be saved in quillway_transfers, so what a
-- wallet has not found there stays absent. A restore to before this ends the term.
CREATE OR REPLACE FUNCTION quillway_share_term(the_key bytea) RETURNS TABLE (term text, saved bigint, checkpoint bigint) LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_need_account(the_key);
BEGIN
  UPDATE quillway_accounts AS a SET term = 'refs ' || md5(random()::text || clock_timestamp())
    WHERE id = the_account AND starts_with(a.term, 'refs ') IS NOT TRUE;
  RETURN QUERY SELECT a.term, a.saved, a.checkpoint FROM quillway_accounts AS a WHERE id = the_account;
END $$;

-- For a wallet that does not pay from the queue. Nothing but its row may show that an order from before the switch was decided.
CREATE OR REPLACE FUNCTION quillway_check_undecided(the_key bytea, the_ref bytea) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_status text := (SELECT status FROM quillway_order(quillway_account(the_key), the_ref) WHERE origin <> 'refs');
BEGIN
  IF the_status <> 'pending' THEN
    RAISE 'the order "%" is % already; use a new ref', encode(the_ref, 'escape'), the_status;
  END IF;
END $$;

-- Gives whose rows to read: the earlier network's, until the book has been carried over. A dump's indexes come after its last row.
CREATE OR REPLACE FUNCTION quillway_book_owner(the_key bytea, earlier_key bytea) RETURNS bytea LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
  IF (SELECT count(*) FROM pg_index WHERE indrelid IN ('quillway_book'::regclass, 'quillway_transfers'::regclass) AND indisprimary) < 2 THEN
    RAISE 'Quillway''s tables are still being loaded';
  END IF;
  RETURN coalesce((SELECT owner FROM quillway_book WHERE (owner, ref, id) = (the_key, '', '')), earlier_key);
END $$;

-- Gives the checkpoint and the entries of some refs, as of one moment.
CREATE OR REPLACE FUNCTION quillway_find_in_book(the_key bytea, earlier_key bytea, refs bytea[]) RETURNS SETOF quillway_book_row
  LANGUAGE sql STABLE SET enable_seqscan = off AS $$
  SELECT one.* FROM quillway_book_owner(the_key, earlier_key) AS whose, unnest(refs || ''::bytea) AS wanted,
    LATERAL (SELECT * FROM quillway_book WHERE owner = whose AND ref = wanted ORDER BY id OFFSET 0) AS one
$$;

CREATE OR REPLACE FUNCTION quillway_book_from(the_key bytea, earlier_key bytea, the_height bigint) RETURNS SETOF quillway_book_row
  LANGUAGE sql STABLE SET enable_seqscan = off AS $$
  SELECT * FROM quillway_book WHERE owner = (SELECT quillway_book_owner(the_key, earlier_key)) AND height >= the_height AND id <> ''
$$;

-- Gives the first whole blocks of quillway_book_from, up to the one that has the 20,000th entry.
CREATE OR REPLACE FUNCTION quillway_book_page(the_key bytea, earlier_key bytea, the_height bigint)
  RETURNS TABLE (owner bytea, ref bytea, id bytea, height bigint, time_ms bigint, transfer bytea, block_hash bytea, nonce bigint, fenced boolean, unread bigint, settled bigint)
  LANGUAGE sql STABLE SET enable_seqscan = off AS $$
  WITH whose AS MATERIALIZED (SELECT quillway_book_owner(the_key, earlier_key))
  SELECT * FROM quillway_book WHERE owner = (TABLE whose) AND id <> '' AND height BETWEEN the_height AND (
    SELECT max(height) FROM (SELECT height FROM quillway_book WHERE owner = (TABLE whose) AND id <> '' AND height >= the_height ORDER BY height LIMIT 20000) AS first)
$$;

-- Moves the checkpoint past more entries than one statement could bring. It counts them, since a restore may have lost some since.
CREATE OR REPLACE PROCEDURE quillway_advance_book(the_key bytea, after bigint, point bigint[], entries bigint) LANGUAGE plpgsql AS $$
BEGIN
  CALL quillway_add_to_book(the_key, after, point, '{}', '{}', '{}', '{}', '{}', '{}');
  IF (SELECT count(*) FROM quillway_book WHERE owner = the_key AND id <> '' AND height > after AND height <= point[1]) < entries THEN
    RAISE SQLSTATE 'QW003' USING MESSAGE = 'the book has lost entries that were just added';
  END IF;
END $$;

-- Replicas write the same rows at once, which fails above this level. A procedure can choose its level and still be one statement,
-- so that a replica which freezes keeps no lock.
CREATE OR REPLACE PROCEDURE quillway_read_committed() LANGUAGE plpgsql AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
END $$;

-- Adds entries, and the checkpoint unless it is null. That has the height, the time, the nonce, 1 if fenced, unread and settled.
CREATE OR REPLACE PROCEDURE quillway_add_to_book(the_key bytea, after bigint, point bigint[],
  refs bytea[], ids bytea[], heights bigint[], times bigint[], transfers bytea[], block_hashes bytea[]) LANGUAGE plpgsql AS $$
BEGIN
  CALL quillway_read_committed();
  PERFORM set_config('enable_seqscan', 'off', true);
  IF after > coalesce((SELECT height FROM quillway_book WHERE (owner, ref, id) = (the_key, '', '')), 0) THEN
    RAISE SQLSTATE 'QW003' USING MESSAGE = 'the book lacks the checkpoint from which these entries follow';
  END IF;
  INSERT INTO quillway_book (owner, ref, id, height, time_ms, transfer, block_hash)
    SELECT the_key, * FROM unnest(refs, ids, heights, times, transfers, block_hashes) ORDER BY 2, 3 -- so that two writers cannot deadlock
    ON CONFLICT (owner, ref, id) DO NOTHING;
  IF point IS NOT NULL THEN
    INSERT INTO quillway_book AS b VALUES (the_key, '', '', point[1], point[2], NULL, NULL, point[3], point[4] = 1, point[5], point[6])
      ON CONFLICT (owner, ref, id) DO UPDATE SET unread = greatest(b.unread, point[5]), settled = greatest(b.settled, point[6]);
    UPDATE quillway_book SET height = point[1], time_ms = point[2], nonce = point[3], fenced = point[4] = 1
      WHERE (owner, ref, id) = (the_key, '', '') AND (height, nonce) < (point[1], point[3]);
  END IF;
END $$;

-- Begins a book with the entries that the earlier network's has up to its last height.
CREATE OR REPLACE PROCEDURE quillway_refound_book(the_key bytea, earlier_key bytea, last_height bigint, point bigint[]) LANGUAGE plpgsql AS $$
BEGIN
  CALL quillway_read_committed();
  INSERT INTO quillway_book VALUES (the_key, '', '', point[1], point[2], NULL, NULL, point[3], point[4] = 1, point[5], point[6])
    ON CONFLICT (owner, ref, id) DO NOTHING;
  IF FOUND THEN
    INSERT INTO quillway_book (owner, ref, id, height, time_ms, transfer, block_hash)
      SELECT the_key, ref, id, 0, time_ms, transfer, block_hash FROM quillway_book WHERE owner = earlier_key AND id <> '' AND height <= last_height
      ON CONFLICT (owner, ref, id) DO NOTHING;
  END IF;
END $$;

-- A rekey has failed if its ref is rejected, or has other terms. These four functions are all that follows from that.
CREATE OR REPLACE FUNCTION quillway_rekey_has_failed(wanted record, outcome record) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN -- the eight bytes after a receiver's kind are its expiry, and a rekey's amount may have been raised
  RETURN substr(wanted.receiver, 33, 1) = '\x0a' AND (outcome.status = 'rejected' OR outcome.amount < wanted.amount
    OR (substr(outcome.receiver, 1, 33), substr(outcome.receiver, 42), outcome.memo) <> (substr(wanted.receiver, 1, 33), substr(wanted.receiver, 42), wanted.memo));
END $$;

CREATE OR REPLACE FUNCTION quillway_barred_by(rekey_ref bytea) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
  SELECT 'it waited for the rekey "'::bytea || rekey_ref || '", which was rejected'::bytea
$$;

-- Bars the orders that follow a rekey which has failed, since the old key could spend what they pay or free. A pending order that has a
-- reason is only to be closed. A freeze waits for no rekey, and the orders after the account's next rekey go by that one.
CREATE OR REPLACE FUNCTION quillway_bar_after_rekey(the_account integer, rekey_ref bytea, rekey_receiver bytea, after bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH later AS MATERIALIZED (
      SELECT ref, substr(receiver, 33, 1) AS kind, bool_or(substr(receiver, 33, 1) = '\x0a') OVER (ORDER BY position) AS has_next
      FROM quillway_orders
      WHERE account = the_account AND status = 'pending' AND position > after AND substr(rekey_receiver, 1, 32) IN (substr(receiver, 1, 32), quillway_payee(receiver)))
  UPDATE quillway_orders AS o SET reason = quillway_barred_by(rekey_ref)
    FROM later WHERE account = the_account AND o.ref = later.ref AND status NOT IN ('confirmed', 'rejected') AND NOT has_next AND kind <> '\x02';
END $$;

-- A restore can lose a bar. So a rekey counts as pending while an order that it bars does: its caller then sends both again.
CREATE OR REPLACE FUNCTION quillway_bars_in_force(the_account integer) RETURNS bytea[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT reason FROM quillway_orders WHERE account = the_account AND status = 'pending' AND reason <> '');
END $$;

-- Writes down what the chain has decided. A paid ref takes the terms of its transfer, since a restore may have let another order have
-- its row. It passes over the rows that another replica has written, or that a restore has lost.
CREATE OR REPLACE PROCEDURE quillway_settle(the_key bytea, refs bytea[], statuses text[], reasons bytea[], ids text[], heights bigint[],
  receivers bytea[], amounts bigint[], memos bytea[]) LANGUAGE plpgsql AS $$
DECLARE
  the_account integer;
  r record;
  was record;
  has_rekeys boolean;
  any_changed boolean := false;
BEGIN
  CALL quillway_read_committed();
  PERFORM quillway_durable(), set_config('enable_seqscan', 'off', true);
  the_account := quillway_account(the_key);
  -- An order that is being placed must either see that its rekey has failed, or be seen here.
  PERFORM pg_advisory_xact_lock(hashtext('quillway_place'), the_account) FROM unnest(refs) AS given, quillway_order(the_account, given) AS o
    WHERE substr(o.receiver, 33, 1) = '\x0a' LIMIT 1;
  has_rekeys := FOUND;
  FOR r IN SELECT * FROM unnest(refs, statuses, reasons, ids, heights, receivers, amounts, memos) AS results (ref, status, reason, id, height, receiver, amount, memo)
    ORDER BY ref
  LOOP
    IF has_rekeys THEN
      SELECT * INTO was FROM quillway_order(the_account, r.ref);
    END IF;
    -- To ask for 'pending' would let the planner read the index of all pending orders.
    UPDATE quillway_orders SET (status, reason, transfer_id, height, receiver, amount, memo) = (r.status, r.reason, r.id, r.height, r.receiver, r.amount, r.memo)
      WHERE account = the_account AND ref = r.ref AND status NOT IN ('confirmed', 'rejected');
    any_changed := any_changed OR FOUND;
    CONTINUE WHEN NOT (FOUND AND has_rekeys);
    IF quillway_rekey_has_failed(was, r) THEN
      PERFORM quillway_bar_after_rekey(the_account, r.ref, was.receiver, was.position);
    END IF;
  END LOOP;
  UPDATE quillway_accounts SET decided = decided + 1 WHERE id = the_account AND any_changed;
END $$;

