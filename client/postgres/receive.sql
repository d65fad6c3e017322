-- Crediting deposits. Both packages run this file, between upgrade.sql and schema.sql.
--
-- A credit and its cursor share a transaction, so any restore, copy or failover keeps both or loses both. A skip leaves nothing on the
-- chain, so it is kept where no restore reaches: in the plan, which is JSON in the service's configuration. A cursor's row has the
-- newest plan too, but only so that a replica with an outdated plan can be refused.
--
-- A place is {"height", "index"}, and lies just before that transfer. Plans are ASCII, which no encoding of a database alters.

-- Every payment to the account before a cursor has been credited, skipped or set aside. Balances and nonces are null where unknown.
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
  plan jsonb NOT NULL,
  failing_since timestamptz, -- when the next deposit's credit first failed
  set_aside jsonb NOT NULL DEFAULT '{}', -- by transfer id, the places of deposits that are still owed; here, no load can part them from the cursor
  PRIMARY KEY (account, name)
);

-- The block of each cursor's last deposit, by which Incoming notices that blocks were replaced. A row counts only for its own place,
-- since a restore or a replica of an earlier release may have moved the cursor without it.
CREATE TABLE IF NOT EXISTS quillway_cursor_blocks (
  owner bytea, -- as in quillway_book
  name bytea,
  place numeric NOT NULL, -- as quillway_rank gives it
  block text NOT NULL,
  PRIMARY KEY (owner, name)
);

-- A place as one number, for comparing.
CREATE OR REPLACE FUNCTION quillway_rank(place jsonb) RETURNS numeric LANGUAGE sql IMMUTABLE AS $$
  SELECT (place->>'height')::numeric * 1e10 + (place->>'index')::numeric
$$;

CREATE OR REPLACE FUNCTION quillway_covers(skips jsonb, skip jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT EXISTS (SELECT FROM jsonb_array_elements(skips) AS s
    WHERE quillway_rank(s->'from') <= quillway_rank(skip->'from') AND quillway_rank(skip->'to') <= quillway_rank(s->'to'))
$$;

-- The range that holds only the transfer at a place.
CREATE OR REPLACE FUNCTION quillway_skip_of(place jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
  SELECT jsonb_build_object('from', place, 'to', place || jsonb_build_object('index', (place->>'index')::bigint + 1))
$$;

CREATE OR REPLACE FUNCTION quillway_check_fields(given json, what text, needed text[], optional text[]) RETURNS void LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  field text;
BEGIN
  IF json_typeof(given) IS DISTINCT FROM 'object' THEN
    RAISE '% must be an object with the fields %', what, array_to_string(needed, ', ');
  END IF;
  FOR field IN SELECT key FROM json_each(given) GROUP BY key HAVING count(*) > 1 OR key <> ALL (needed || optional) LOOP
    RAISE '% has an unknown or repeated field "%"; it may have each of %', what, field, array_to_string(needed || optional, ', ');
  END LOOP;
  FOR field IN SELECT key FROM unnest(needed) AS key WHERE given->>key IS NULL LOOP
    RAISE '% lacks the field "%"', what, field;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION quillway_read_number(given json, field text, what text, bits integer) RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  digits text := coalesce(given->>field, '0');
BEGIN
  IF digits ~ '^[0-9]+$' THEN
    IF digits::numeric < 2::numeric ^ bits THEN
      RETURN digits;
    END IF;
  END IF;
  RAISE 'the % of % must be a whole number from 0 to 2^% - 1, and is %', field, what, bits, digits;
END $$;

-- Takes a cursor as either client writes it. Go's has "known", and leaves out a balance or nonce of 0.
CREATE OR REPLACE FUNCTION quillway_read_place(given json, what text, chain_id text) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  place jsonb;
BEGIN
  PERFORM quillway_check_fields(given, what, '{height}', '{index, known, balance, nonce, gap, block, chain_id}');
  IF given->>'chain_id' <> chain_id THEN
    RAISE '% is a place on another network', what;
  ELSIF given->>'known' IS NULL AND (given->>'balance' IS NULL) <> (given->>'nonce' IS NULL) THEN
    RAISE '% needs both a balance and a nonce, or neither', what;
  END IF;
  place := jsonb_build_object('height', quillway_read_number(given, 'height', what, 53), 'index', quillway_read_number(given, 'index', what, 32));
  IF coalesce((given->>'known')::boolean, given->>'balance' IS NOT NULL) THEN
    RETURN place || jsonb_build_object('balance', quillway_read_number(given, 'balance', what, 63)::text, 'nonce', quillway_read_number(given, 'nonce', what, 53));
  ELSIF given->>'gap' IS NOT NULL THEN
    PERFORM quillway_check_fields(given->'gap', 'the gap of ' || what, '{height, balance, nonce}', '{}');
    RETURN place || jsonb_build_object('gap', quillway_read_place(given->'gap', 'the gap of ' || what, chain_id) - 'index');
  END IF;
  RETURN place;
END $$;

-- Checks a plan as a person wrote it, and gives it in one fixed form.
CREATE OR REPLACE FUNCTION quillway_parse_plan(written text) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  given json;
  plan jsonb;
  skip json;
  skips jsonb[] := '{}';
  what text;
  detail text;
BEGIN
  BEGIN
    given := written;
  EXCEPTION WHEN invalid_text_representation THEN
    GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
    RAISE 'the plan is not JSON: %', detail;
  END;
  PERFORM quillway_check_fields(given, 'the plan', '{name, account, chain_id, start}', '{skips, upgraded_at, lists_earlier_skips}');
  IF given->>'account' !~ '^[0-9a-f]{64}$' OR given->>'chain_id' !~ '^[0-9a-f]{64}$' THEN
    RAISE 'the plan''s account and chain_id must each be 64 hex digits';
  ELSIF json_typeof(given->'skips') <> 'array' THEN
    RAISE 'the plan''s skips must be a list';
  END IF;
  FOR skip IN SELECT * FROM json_array_elements(given->'skips') LOOP
    what := format('skip %s of the plan', cardinality(skips) + 1);
    PERFORM quillway_check_fields(skip, what, '{from, to}', '{}');
    skips := skips || jsonb_build_object(
      'from', quillway_read_place(skip->'from', 'the "from" of ' || what, given->>'chain_id') - '{balance, nonce, gap}'::text[],
      'to', quillway_read_place(skip->'to', 'the "to" of ' || what, given->>'chain_id'));
    IF quillway_rank(skips[cardinality(skips)]->'to') < quillway_rank(skips[cardinality(skips)]->'from') + (skip->'to'->>'gap' IS NULL)::integer THEN
      RAISE '% holds no transfer: its "to" must come after its "from"', what;
    END IF;
  END LOOP;
  plan := given::jsonb || jsonb_build_object('start', quillway_read_place(given->'start', 'the plan''s start', given->>'chain_id'),
    'skips', to_jsonb(ARRAY(SELECT s FROM unnest(skips) AS s ORDER BY quillway_rank(s->'from'), s)));
  IF plan ? 'upgraded_at' THEN
    IF quillway_rank(quillway_read_place(given->'upgraded_at', 'the plan''s upgraded_at', given->>'chain_id')) <> quillway_rank(plan->'start') THEN
      RAISE 'a plan from an upgrade must start at its upgraded_at; to pass over deposits, add a skip';
    END IF;
  END IF;
  RETURN plan;
END $$;

-- Gives a replica its plan. Text that is no JSON object is taken for a cursor's name, so that the error can give that cursor's plan.
CREATE OR REPLACE FUNCTION quillway_read_plan(the_key bytea, written bytea) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  trimmed bytea := btrim(written, '\xefbbbf200d0a09'); -- a byte order mark, and white space
  plan jsonb;
BEGIN
  IF position('{' IN trimmed) = 0 THEN
    SELECT c.plan INTO plan FROM quillway_cursors AS c WHERE account = the_account AND name = written;
    IF FOUND THEN
      RAISE 'receiving needs a plan in place of the name "%". If you have one, pass it. Otherwise see that this one, which credits all from its start on, lacks no skip, and keep it in the service''s configuration: %',
        encode(written, 'escape'), plan;
    END IF;
    PERFORM quillway_check_whole();
    RAISE 'receiving needs a plan, and "%" is neither a plan nor the name of a cursor. Pass the plan from the service''s configuration. For a new cursor, call AddCursor once (addCursor in TypeScript), and keep the plan that it returns',
      encode(written, 'escape');
  ELSIF encode(trimmed, 'hex') !~ '^([0-7].)*$' THEN
    RAISE 'the plan has a character that is not ASCII, such as a curly quote';
  ELSIF position('\x00' IN trimmed) > 0 THEN
    RAISE 'the plan has zero bytes, as in UTF-16; save it as UTF-8';
  END IF;
  plan := quillway_parse_plan(convert_from(trimmed, 'UTF8'));
  IF decode(plan->>'chain_id', 'hex') <> substr(the_key, 1, 32) THEN
    RAISE 'the plan is for another network, where its places mean other deposits; add a cursor on this one, and use its plan';
  ELSIF decode(plan->>'account', 'hex') <> substr(the_key, 33) THEN
    RAISE 'the plan is for another account';
  END IF;
  RETURN plan;
END $$;

CREATE OR REPLACE FUNCTION quillway_key_of(plan jsonb) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
  SELECT decode((plan->>'chain_id') || (plan->>'account'), 'hex')
$$;

CREATE OR REPLACE FUNCTION quillway_name_of(plan jsonb) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
  SELECT decode(plan->>'name', 'escape')
$$;

-- Fails while a load is under way, or has left tables that need an upgrade. A dump makes its indexes after its last row.
CREATE OR REPLACE FUNCTION quillway_check_loaded() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF quillway_version() < 5 THEN
    RAISE undefined_function USING MESSAGE = 'a dump of an earlier release has replaced Quillway''s tables; open the account again';
  ELSIF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = 'quillway_cursors'::regclass AND indisprimary) THEN
    RAISE 'quillway_cursors has no primary key, as while a dump is being loaded; let it finish';
  END IF;
  PERFORM quillway_check_whole();
END $$;

CREATE OR REPLACE FUNCTION quillway_put_cursor(the_account integer, the_name bytea, place jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_cursors SET failing_since = NULL, height = (place->>'height')::bigint, index = (place->>'index')::bigint,
    balance = (place->>'balance')::bigint, nonce = (place->>'nonce')::bigint,
    gap_height = (place#>>'{gap, height}')::bigint, gap_balance = (place#>>'{gap, balance}')::bigint, gap_nonce = (place#>>'{gap, nonce}')::bigint
    WHERE account = the_account AND name = the_name;
END $$;

-- Makes a plan's cursor, at its start, and gives the plan. Only a person can know that the cursor is not in a dump that is yet to be loaded.
CREATE OR REPLACE FUNCTION quillway_add_cursor(written text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  the_plan jsonb := quillway_parse_plan(written);
  the_account integer;
BEGIN
  PERFORM quillway_check_loaded();
  the_account := quillway_need_account(quillway_key_of(the_plan));
  INSERT INTO quillway_cursors (account, name, plan) VALUES (the_account, quillway_name_of(the_plan), the_plan) ON CONFLICT (account, name) DO NOTHING;
  IF NOT FOUND THEN
    RAISE 'the cursor "%" exists; add a cursor once, and not whenever a replica starts. Its plan is %', the_plan->>'name',
      (SELECT plan FROM quillway_cursors WHERE account = the_account AND name = quillway_name_of(the_plan));
  END IF;
  PERFORM quillway_put_cursor(the_account, quillway_name_of(the_plan), the_plan->'start');
  RETURN the_plan;
END $$;

CREATE OR REPLACE FUNCTION quillway_new_plan(the_key bytea, the_name bytea, start text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT json_build_object('name', encode(the_name, 'escape'), 'account', encode(substr(the_key, 33), 'hex'),
    'chain_id', encode(substr(the_key, 1, 32), 'hex'), 'start', start::json)::text
$$;

-- Makes a plan the cursor's, with no check against the last. A person runs it to withdraw a mistake.
CREATE OR REPLACE FUNCTION quillway_replace_plan(written text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  the_plan jsonb := quillway_parse_plan(written);
  the_account integer := quillway_account(quillway_key_of(the_plan));
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_cursors SET plan = the_plan,
    set_aside = set_aside - ARRAY(SELECT key FROM jsonb_each(set_aside) WHERE quillway_covers(the_plan->'skips', quillway_skip_of(value)))
    WHERE account = the_account AND name = quillway_name_of(the_plan);
  IF NOT FOUND THEN
    RAISE 'there is no cursor "%" of that account', the_plan->>'name';
  END IF;
END $$;

-- Fails unless a replica's plan may follow the one that the cursor has seen.
CREATE OR REPLACE FUNCTION quillway_check_plan(plan jsonb, seen jsonb, place jsonb, set_aside jsonb) RETURNS void LANGUAGE plpgsql STABLE AS $$
DECLARE
  here jsonb := place - '{balance, nonce, gap}'::text[];
  is_from_before boolean := plan ? 'upgraded_at' AND seen ? 'upgraded_at' AND quillway_rank(place) < quillway_rank(plan->'start');
  overruling text := format('If the change is meant, stop all replicas and run SELECT quillway_replace_plan(%L)', plan);
  skip jsonb;
BEGIN
  -- Tables that recorded skips when they were backed up went on recording them until the upgrade, so the plan then has them all.
  IF quillway_rank(plan->'start') <> quillway_rank(seen->'start')
    AND NOT (is_from_before AND plan @> '{"lists_earlier_skips": true}' AND seen @> '{"lists_earlier_skips": true}') THEN
    IF is_from_before THEN
      RAISE 'the cursor is before its plan''s start, as in a backup from before the upgrade. Each deposit in % was credited or skipped after that backup, by a release that kept no record of skips. Add to this plan a skip for each range that you skipped there, if any, and use it; the rest is then credited again: %',
        jsonb_build_object('from', here, 'to', plan->'start'), plan - 'lists_earlier_skips' || jsonb_build_object('start', place, 'upgraded_at', here);
    END IF;
    RAISE 'the plan''s start is not the cursor''s. To pass over deposits, add a skip from % to the cursor''s plan, which is %. %', here, seen, overruling;
  END IF;
  -- A replica remembers this refusal by its code, since a restore can make the row forget the skip.
  FOR skip IN SELECT s FROM jsonb_array_elements(seen->'skips') AS s WHERE NOT quillway_covers(plan->'skips', s) LOOP
    RAISE 'this replica''s plan lacks the skip %, so give it the newest plan, which is %. %', skip, seen, overruling USING ERRCODE = 'QW001';
  END LOOP;
  -- A restore would lose the credits in such a range, and the skip would keep them from being made again.
  FOR skip IN SELECT s FROM jsonb_array_elements(plan->'skips') AS s
    WHERE quillway_rank(s->'from') < least(quillway_rank(s->'to'), quillway_rank(place)) AND NOT quillway_covers(seen->'skips', s)
      AND NOT EXISTS (SELECT FROM jsonb_each(set_aside) WHERE quillway_covers(jsonb_build_array(quillway_skip_of(value)), s))
  LOOP
    RAISE 'the new skip % begins before the cursor, so it may hold deposits that are credited; begin it at %. %', skip, here, overruling;
  END LOOP;
END $$;

-- Gives the cursor. It fails if that is missing, if the plan is outdated, or if the cursor is before a place that it had reached:
-- to go on would then pass over the deposits whose credits were lost.
CREATE OR REPLACE FUNCTION quillway_check_cursor(the_key bytea, the_plan text, reached_height bigint, reached_index bigint,
  OUT place jsonb, OUT is_new_plan boolean) LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  given jsonb := the_plan;
  kept quillway_cursors;
BEGIN
  PERFORM quillway_check_loaded();
  SELECT * INTO kept FROM quillway_cursors WHERE account = the_account AND name = quillway_name_of(given);
  IF NOT FOUND AND given ? 'upgraded_at' AND quillway_rank(given->'start') > 0 THEN
    RAISE 'the cursor "%" is missing. If a dump is yet to be loaded, stop all replicas and load it into an empty database. If the backup is older than the cursor, it also lacks the credits from before the plan''s start. Then take this plan, which starts at the beginning, add a skip for each range that you skipped before the upgrade, and use it: %',
      given->>'name', given - '{upgraded_at, lists_earlier_skips}'::text[] || '{"start": {"height": 0, "index": 0}}';
  ELSIF NOT FOUND THEN
    RAISE 'the cursor "%" is missing. If a dump is yet to be loaded, stop all replicas and load it into an empty database. If this database has none of the cursor''s credits, as in a backup from before it was added, run SELECT quillway_add_cursor(%)',
      given->>'name', quote_literal(given);
  ELSIF (kept.height, kept.index) < (reached_height, reached_index) THEN
    RAISE 'the cursor has gone back, as after a restore from a backup; receive again to credit what was lost';
  END IF;
  place := jsonb_strip_nulls(jsonb_build_object('height', kept.height, 'index', kept.index, 'balance', kept.balance::text, 'nonce', kept.nonce,
    'gap', CASE WHEN kept.gap_height > 0 THEN jsonb_build_object('height', kept.gap_height, 'balance', kept.gap_balance::text, 'nonce', kept.gap_nonce) END));
  is_new_plan := given <> kept.plan;
  IF is_new_plan THEN
    PERFORM quillway_check_plan(given, kept.plan, place, kept.set_aside);
  END IF;
END $$;

-- A place as both clients read a cursor.
CREATE OR REPLACE FUNCTION quillway_as_cursor(the_key bytea, place jsonb) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT (place || jsonb_build_object('known', place ? 'balance', 'chain_id', encode(substr(the_key, 1, 32), 'hex')))::text
$$;

-- Checks and gives a cursor, and locks it until the transaction ends, which the server sees to if its replica stalls for 5 s.
CREATE OR REPLACE FUNCTION quillway_take_cursor(the_key bytea, the_plan text, reached_height bigint, reached_index bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  the_account integer;
  checked record;
BEGIN
  PERFORM set_config('idle_in_transaction_session_timeout', '5s', true), set_config('tcp_user_timeout', '5s', true), quillway_check_loaded();
  the_account := quillway_need_account(the_key);
  -- A cursor that is added between the two statements is not locked by the first.
  LOOP
    PERFORM FROM quillway_cursors WHERE account = the_account AND name = quillway_name_of(the_plan::jsonb) FOR UPDATE;
    EXIT WHEN FOUND;
    PERFORM quillway_check_cursor(the_key, the_plan, reached_height, reached_index);
  END LOOP;
  SELECT * INTO checked FROM quillway_check_cursor(the_key, the_plan, reached_height, reached_index);
  IF checked.is_new_plan THEN
    PERFORM quillway_replace_plan(the_plan);
  END IF;
  RETURN quillway_as_cursor(the_key, checked.place);
END $$;

-- Says where to read on from: the cursor, or the end of the skips that it is in, if a balance is known there.
--
-- Given a hole, it puts that place in the gap that the plan accepts, or gives null if there is none. A skip that holds the whole hole
-- accepts it too, for a cursor that a restore has put before that skip.
CREATE OR REPLACE FUNCTION quillway_read_from(the_key bytea, the_plan text, the_cursor text, hole_first bigint, hole_last bigint) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  skips jsonb := the_plan::jsonb->'skips';
  place jsonb := quillway_read_place(the_cursor::json, 'the cursor', the_plan::jsonb->>'chain_id');
  skip jsonb;
  gap jsonb;
BEGIN
  FOR skip IN SELECT s FROM jsonb_array_elements(skips) AS s WHERE s->'to' ?| '{balance, gap}' LOOP
    IF quillway_rank(skip->'from') <= quillway_rank(place) AND quillway_rank(place) < quillway_rank(skip->'to') THEN
      place := skip->'to';
    END IF;
  END LOOP;
  IF hole_last IS NULL THEN
    RETURN quillway_as_cursor(the_key, place);
  END IF;
  SELECT accepted INTO gap FROM jsonb_array_elements(skips) AS s, coalesce(s#>'{to, gap}', CASE
      WHEN s->'to' ? 'balance' AND s#>>'{to, index}' = '0' AND quillway_rank(s->'from') <= hole_first * 1e10 THEN (s->'to') - 'index' END) AS accepted
    WHERE (accepted->>'height')::bigint > hole_last ORDER BY (accepted->>'height')::bigint LIMIT 1;
  RETURN CASE WHEN FOUND THEN quillway_as_cursor(the_key, place - '{balance, nonce}'::text[] || jsonb_build_object('gap', gap)) END;
END $$;

-- Moves a cursor that this transaction has taken. It takes the places of the deposits that it passes with no credit, by their ids.
CREATE OR REPLACE FUNCTION quillway_advance_cursor(the_key bytea, the_plan text, the_cursor text, passed text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  the_name bytea := quillway_name_of(the_plan::jsonb);
BEGIN
  PERFORM quillway_put_cursor(the_account, the_name, quillway_read_place(the_cursor::json, 'the cursor', the_plan::jsonb->>'chain_id'));
  UPDATE quillway_cursors SET set_aside = set_aside || passed::jsonb WHERE account = the_account AND name = the_name AND passed <> '{}';
END $$;

-- Is quillway_advance_cursor for a cursor that may name its block.
CREATE OR REPLACE FUNCTION quillway_move_cursor(the_key bytea, the_plan text, the_cursor text, passed text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM quillway_advance_cursor(the_key, the_plan, (the_cursor::jsonb - 'block')::text, passed);
  INSERT INTO quillway_cursor_blocks AS b SELECT the_key, quillway_name_of(the_plan::jsonb), quillway_rank(given), given->>'block'
    FROM CAST(the_cursor AS jsonb) AS given WHERE given ? 'block'
    ON CONFLICT (owner, name) DO UPDATE SET place = excluded.place, block = excluded.block;
END $$;

-- Gives a cursor the block that it follows, if that is known.
CREATE OR REPLACE FUNCTION quillway_with_block(the_key bytea, the_plan text, the_cursor text) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT (the_cursor::jsonb || coalesce((SELECT jsonb_build_object('block', block) FROM quillway_cursor_blocks
    WHERE (owner, name, place) = (the_key, quillway_name_of(the_plan::jsonb), quillway_rank(the_cursor::jsonb))), '{}'))::text
$$;

-- Notes that the credit after a place has failed, and says whether it has done so for long enough to be set aside.
CREATE OR REPLACE FUNCTION quillway_note_failure(the_key bytea, the_plan text, the_height bigint, the_index bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_account(the_key);
  since timestamptz;
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_cursors SET failing_since = least(failing_since, now())
    WHERE account = the_account AND name = quillway_name_of(the_plan::jsonb) AND (height, index) = (the_height, the_index) RETURNING failing_since INTO since;
  RETURN FOUND AND since < now() - interval '10 s';
END $$;

CREATE OR REPLACE FUNCTION quillway_set_aside(the_key bytea, the_plan text) RETURNS TABLE (id text) LANGUAGE plpgsql STABLE AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  RETURN QUERY SELECT key FROM quillway_cursors, jsonb_each(set_aside)
    WHERE account = the_account AND name = quillway_name_of(the_plan::jsonb) ORDER BY quillway_rank(value);
END $$;

-- Says whether a deposit is still owed, and if so leaves its credit to this transaction, which has taken the cursor.
CREATE OR REPLACE FUNCTION quillway_take_set_aside(the_key bytea, the_plan text, the_id text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  the_account integer := quillway_account(the_key);
BEGIN
  PERFORM quillway_durable();
  UPDATE quillway_cursors SET set_aside = set_aside - the_id WHERE account = the_account AND name = quillway_name_of(the_plan::jsonb) AND set_aside ? the_id;
  RETURN FOUND;
END $$;

