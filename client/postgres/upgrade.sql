-- Brings the tables of versions 1 to 4, if there are any, to the form that receive.sql, queue.sql and schema.sql expect. Run all four in one transaction.
--
-- Version 1 kept refs and names as text. Its TypeScript package had the server convert them to the database's encoding, while its
-- Go package passed UTF-8 off as the connection's own. So in WIN1252 one ref may have two rows, and one row may stand for two refs.

DO $upgrade$
DECLARE
  home name;
  go_encoding name;
  has_plans boolean;
  tables regclass[];
  harmless text[] := '{ShareUpdateExclusiveLock}';
  holders text[];
  deadline timestamptz;
  usual_lock_timeout text := current_setting('lock_timeout');
  outdated regprocedure;
  had_skips boolean;
  upgraded jsonb;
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
  IF to_regproc('quillway_version') IS NOT NULL THEN
    IF quillway_version() > 6 THEN
      RAISE 'Quillway''s tables are of a later release than this script';
    END IF;
  END IF;
  has_plans := EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'quillway_cursors'::regclass AND attname = 'plan');
  IF has_plans THEN -- from version 5 on, only CREATE INDEX needs a lock, even if the index exists, and readers are not in its way
    tables := array_remove(ARRAY['quillway_orders', 'quillway_transfers', to_regclass('quillway_book')]::regclass[], NULL);
    harmless := harmless || '{AccessShareLock, RowShareLock}';
  ELSE
    tables := ARRAY['quillway_accounts', 'quillway_orders', 'quillway_transfers', 'quillway_cursors']::regclass[];
  END IF;

  -- All that running replicas do would queue behind a request for these locks, and a backup keeps its own until it ends. So this asks
  -- only once the present holders have let go, and not for long. Asking is what makes an automatic vacuum let go.
  deadline := clock_timestamp() + interval '10 s';
  PERFORM set_config('lock_timeout', '2s', true);
  LOOP
    holders := ARRAY(SELECT virtualtransaction FROM pg_locks WHERE relation = ANY (tables) AND pid IS DISTINCT FROM pg_backend_pid()
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode <> ALL (harmless));
    WHILE clock_timestamp() < deadline AND EXISTS (SELECT FROM pg_locks WHERE relation = ANY (tables) AND virtualtransaction = ANY (holders)) LOOP
      PERFORM pg_sleep(0.05);
    END LOOP;
    IF clock_timestamp() >= deadline THEN
      RAISE lock_not_available USING MESSAGE = format('Quillway''s tables need an upgrade, and cannot be locked while they are used by %s. Running replicas go on; try again later',
        (SELECT coalesce(string_agg(DISTINCT coalesce('process ' || pid, 'a prepared transaction') || coalesce(' (' || nullif(application_name, '') || ')', ''), ', '), 'others')
          FROM pg_locks LEFT JOIN pg_stat_activity USING (pid) WHERE relation = ANY (tables) AND (virtualtransaction = ANY (holders) OR mode = 'ShareUpdateExclusiveLock')));
    END IF;
    BEGIN
      EXECUTE format('LOCK %s IN %s MODE', array_to_string(tables, ', '), CASE WHEN has_plans THEN 'SHARE' ELSE 'ACCESS EXCLUSIVE' END);
      EXIT;
    EXCEPTION WHEN deadlock_detected OR lock_not_available THEN -- an older replica can now finish its statement
    END;
  END LOOP;
  PERFORM set_config('lock_timeout', usual_lock_timeout, true);
  IF has_plans THEN
    RETURN;
  END IF;

  -- Older replicas credit only through these, so those that still run can credit nothing more. The others have changed their types.
  FOR outdated IN SELECT oid FROM pg_proc WHERE pronamespace = quote_ident(home)::regnamespace AND (proname = ANY ('{
      quillway_lock_cursor, quillway_move_cursor, quillway_trust_cursor, quillway_check_cursor, quillway_check_credit, quillway_share_skips, quillway_place_of,
      quillway_origin, quillway_is_in_doubt, quillway_unordered, quillway_claim_lease, quillway_order, quillway_find_orders, quillway_pending, quillway_unsigned}')
    OR proname = 'quillway_carry_over' AND pronargs = 2
    OR proname = ANY ('{quillway_durable, quillway_open, quillway_claim, quillway_hold, quillway_release, quillway_save, quillway_decide, quillway_place, quillway_find_transfers}')
      AND pg_typeof((NULL::quillway_orders).ref) = 'text'::regtype)
    ORDER BY proname = 'quillway_origin' -- a default of quillway_is_in_doubt calls it
  LOOP
    EXECUTE format('DROP FUNCTION %s', outdated);
  END LOOP;

  -- Before version 3, orders name no transaction, so those that are unsigned are in doubt: they may be a dump's.
  ALTER TABLE quillway_transfers ADD IF NOT EXISTS alias bytea, DROP IF EXISTS origin;
  IF pg_typeof((NULL::quillway_orders).ref) = 'text'::regtype THEN
    -- Version 1's wallets took nonces on trust in a store that was filled from elsewhere. So a checkpoint goes back to the first nonce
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
      SELECT DISTINCT ON (c.account, reading) c.account, reading, height, index, balance, nonce, gap_height, gap_balance, gap_nonce
      FROM quillway_cursors AS c JOIN quillway_readings AS r ON NOT is_ref AND (r.account, bytes) = (c.account, name),
        unnest(ARRAY[meant, alias]) AS reading
      WHERE reading IS NOT NULL ORDER BY c.account, reading, height DESC, index DESC
      ON CONFLICT (account, name) DO UPDATE SET (height, index, balance, nonce, gap_height, gap_balance, gap_nonce) =
        (excluded.height, excluded.index, excluded.balance, excluded.nonce, excluded.gap_height, excluded.gap_balance, excluded.gap_nonce);

    DROP TABLE quillway_readings;
    DROP FUNCTION quillway_reading;
  END IF;

  -- Each cursor gets a plan that starts where it is. From version 3 on a cursor recorded its skips, as ranges of height * 1e19 + index.
  had_skips := EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'quillway_cursors'::regclass AND attname = 'skips');
  ALTER TABLE quillway_cursors ADD IF NOT EXISTS skips numrange[], ADD plan jsonb NOT NULL DEFAULT '{}', ADD failing_since timestamptz, ADD set_aside jsonb NOT NULL DEFAULT '{}';
  UPDATE quillway_cursors SET nonce = 0 WHERE balance IS NOT NULL AND nonce IS NULL; -- as earlier replicas read it
  FOR upgraded IN UPDATE quillway_cursors AS c SET plan = jsonb_strip_nulls(jsonb_build_object(
      'name', encode(name, 'escape'), 'account', encode(address, 'hex'), 'chain_id', encode(chain, 'hex'),
      'start', jsonb_build_object('height', height, 'index', index, 'balance', balance::text, 'nonce', nonce,
        'gap', CASE WHEN gap_height > 0 THEN jsonb_build_object('height', gap_height, 'balance', gap_balance::text, 'nonce', gap_nonce) END),
      'upgraded_at', jsonb_build_object('height', height, 'index', index),
      'lists_earlier_skips', nullif(had_skips, false),
      'skips', to_jsonb(ARRAY(
        SELECT jsonb_build_object(
          'from', jsonb_build_object('height', div(lower(skip), 1e19)::bigint, 'index', mod(lower(skip), 1e19)::bigint),
          'to', jsonb_build_object('height', div(upper(skip), 1e19)::bigint, 'index', mod(upper(skip), 1e19)::bigint))
        FROM unnest(skips) AS skip ORDER BY skip))))
    FROM quillway_accounts AS a WHERE a.id = c.account RETURNING plan
  LOOP
    RAISE WARNING 'receiving now needs a plan. Unless the service has one for this cursor, keep this in its configuration: %', upgraded;
  END LOOP;
  ALTER TABLE quillway_cursors ALTER plan DROP DEFAULT, DROP skips, DROP IF EXISTS not_before, DROP IF EXISTS origin;
END $upgrade$;

