-- What the replicas of a service share. The Go package and the TypeScript package both run this file.
--
-- Any replica places orders. One at a time holds the account's lease, and pays them with an ordinary wallet. Every write of
-- that replica names its term, so none can be committed once another has the lease. But for a cursor's, each lock lasts for
-- one statement with a short result, so a replica that freezes keeps none.

CREATE TABLE quillway_accounts (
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

CREATE TABLE quillway_orders (
  account integer,
  ref text,
  position bigint GENERATED ALWAYS AS IDENTITY, -- an account's rise in the order of their commits
  receiver bytea NOT NULL,
  amount bigint NOT NULL,
  memo bytea NOT NULL,
  status text NOT NULL DEFAULT 'pending', -- and then confirmed or rejected, for good
  reason text NOT NULL DEFAULT '',
  transfer_id text NOT NULL DEFAULT '',
  height bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (account, ref)
);
CREATE INDEX ON quillway_orders (account, position) WHERE status = 'pending';

-- The wallet's store: all that the account has signed.
CREATE TABLE quillway_transfers (
  account integer,
  nonce bigint,
  position bigint,
  ref text,
  transfer bytea NOT NULL,
  PRIMARY KEY (account, nonce, position),
  UNIQUE (account, ref)
);

-- Every payment to the account before a cursor has been credited. The balances and nonces are null where they are not known.
CREATE TABLE quillway_cursors (
  account integer,
  name text,
  height bigint NOT NULL DEFAULT 0,
  index bigint NOT NULL DEFAULT 0,
  balance bigint,
  nonce bigint,
  gap_height bigint,
  gap_balance bigint,
  gap_nonce bigint,
  PRIMARY KEY (account, name)
);

-- Has this transaction survive a crash, whatever the server's default is. A warning is the only sign of a cancelled wait for the standby.
CREATE FUNCTION quillway_durable() RETURNS void LANGUAGE sql AS $$
  SELECT set_config('client_min_messages', 'warning', true);
  SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'
$$;

CREATE FUNCTION quillway_open(the_chain bytea, the_address bytea) RETURNS integer LANGUAGE sql AS $$
  SELECT quillway_durable();
  INSERT INTO quillway_accounts (chain, address) VALUES (the_chain, the_address) ON CONFLICT DO NOTHING;
  SELECT id FROM quillway_accounts WHERE (chain, address) = (the_chain, the_address);
$$;

-- Gives a row if the lease was free.
CREATE FUNCTION quillway_claim(the_account integer, the_term text) RETURNS TABLE (saved bigint, checkpoint bigint) LANGUAGE sql AS $$
  SELECT quillway_durable();
  UPDATE quillway_accounts SET term = the_term, leased_until = now() + interval '3 s'
    WHERE id = the_account AND leased_until < now() RETURNING saved, checkpoint;
$$;

-- Renews the lease. It fails if the term is over, or if the database has lost transfers, as after a restore.
CREATE FUNCTION quillway_hold(the_account integer, the_term text, was_saved bigint, the_checkpoint bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_accounts SET leased_until = now() + interval '3 s', checkpoint = the_checkpoint
    WHERE id = the_account AND term = the_term AND saved = was_saved;
  IF NOT FOUND THEN
    RAISE 'this replica no longer has the account''s lease';
  END IF;
END $$;

CREATE FUNCTION quillway_release(the_account integer, the_term text) RETURNS void LANGUAGE sql AS $$
  UPDATE quillway_accounts SET term = NULL, leased_until = '-infinity' WHERE id = the_account AND term = the_term
$$;

CREATE FUNCTION quillway_save(the_account integer, the_term text, was_saved bigint, the_checkpoint bigint,
  nonces bigint[], refs text[], transfers bytea[]) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_hold(the_account, the_term, was_saved, the_checkpoint);
  INSERT INTO quillway_transfers SELECT the_account, nonce, was_saved + place, nullif(ref, ''), transfer
    FROM unnest(nonces, refs, transfers) WITH ORDINALITY AS records (nonce, ref, transfer, place);
  UPDATE quillway_accounts SET saved = was_saved + cardinality(transfers) WHERE id = the_account;
$$;

-- The loops, the limits and the settings below keep the planner to one probe of an index for each ref. A new table's statistics
-- would have it read the whole table, for a minute in which that may grow by 300,000 rows.

CREATE FUNCTION quillway_decide(the_account integer, the_term text, was_saved bigint, the_checkpoint bigint,
  refs text[], statuses text[], reasons text[], ids text[], heights bigint[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  result record;
BEGIN
  PERFORM quillway_hold(the_account, the_term, was_saved, the_checkpoint);
  FOR result IN SELECT * FROM unnest(refs, statuses, reasons, ids, heights) AS results (ref, status, reason, id, height) LOOP
    UPDATE quillway_orders SET status = result.status, reason = result.reason, transfer_id = result.id, height = result.height
      WHERE account = the_account AND ref = result.ref;
  END LOOP;
  UPDATE quillway_accounts SET decided = decided + 1 WHERE id = the_account;
END $$;

-- A ref keeps its first order.
CREATE FUNCTION quillway_place(the_account integer, refs text[], receivers bytea[], amounts bigint[], memos bytea[]) RETURNS void LANGUAGE sql AS $$
  SELECT quillway_durable(), pg_advisory_xact_lock(hashtext('quillway_place'), the_account);
  INSERT INTO quillway_orders (account, ref, receiver, amount, memo)
    SELECT the_account, * FROM unnest(refs, receivers, amounts, memos) ON CONFLICT DO NOTHING;
$$;

-- A commit that the standby lacks can be read once its wait is cancelled, or the server has restarted. A failover would then open a
-- rejected order again. So reading one locks its row, which is a write, and that waits for the standby.
CREATE FUNCTION quillway_find_orders(the_account integer, refs text[]) RETURNS SETOF quillway_orders LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  placed quillway_orders;
BEGIN
  FOR placed IN SELECT one.* FROM unnest(refs) AS wanted, LATERAL (SELECT * FROM quillway_orders WHERE account = the_account AND ref = wanted LIMIT 1) AS one LOOP
    IF placed.status = 'rejected' THEN
      PERFORM quillway_durable() FROM quillway_orders WHERE account = the_account AND ref = placed.ref FOR KEY SHARE;
    END IF;
    RETURN NEXT placed;
  END LOOP;
END $$;

CREATE FUNCTION quillway_find_transfers(the_account integer, refs text[]) RETURNS TABLE (ref text, transfer bytea) LANGUAGE sql STABLE SET enable_seqscan = off AS $$
  SELECT found.* FROM unnest(refs) AS wanted, LATERAL (SELECT ref, transfer FROM quillway_transfers WHERE account = the_account AND ref = wanted LIMIT 1) AS found
$$;

CREATE FUNCTION quillway_pending(the_account integer, after bigint, most integer) RETURNS SETOF quillway_orders LANGUAGE sql STABLE SET enable_seqscan = off AS $$
  SELECT * FROM quillway_orders WHERE account = the_account AND status = 'pending' AND position > after ORDER BY position LIMIT most
$$;

-- Locks a cursor until the transaction ends, which the server sees to if its replica stalls for 5 s.
CREATE FUNCTION quillway_lock_cursor(the_account integer, the_name text) RETURNS quillway_cursors LANGUAGE sql AS $$
  SELECT quillway_durable(), set_config('idle_in_transaction_session_timeout', '5s', true), set_config('tcp_user_timeout', '5s', true);
  INSERT INTO quillway_cursors (account, name) VALUES (the_account, the_name) ON CONFLICT DO NOTHING;
  SELECT * FROM quillway_cursors WHERE account = the_account AND name = the_name FOR UPDATE;
$$;

CREATE FUNCTION quillway_move_cursor(integer, text, bigint, bigint, bigint, bigint, bigint, bigint, bigint) RETURNS void LANGUAGE sql AS $$
  UPDATE quillway_cursors SET (height, index, balance, nonce, gap_height, gap_balance, gap_nonce) = ($3, $4, $5, $6, $7, $8, $9)
    WHERE account = $1 AND name = $2
$$;
