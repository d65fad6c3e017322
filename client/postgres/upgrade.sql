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

