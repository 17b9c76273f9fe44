-- Larch's stock commands as PostgreSQL functions. Operations and codes have the
-- numbers that internal/base/command gives them.
--
-- A write first takes an advisory lock on its key, which unlike a row lock is not
-- logged. The lock lasts until a standby has the commit. Whoever takes several
-- takes them in order, so there are no deadlocks.

DROP TABLE IF EXISTS stock, ids CASCADE;

-- The primary key is added after loading. The spare room lets an update stay in its page and leave the index alone.
CREATE TABLE stock (on_hand bigint NOT NULL, held bigint NOT NULL DEFAULT 0, key text COLLATE "C" NOT NULL)
  WITH (fillfactor = 95);

-- state is Added, Denied (an add), Refused (a reserve), Live, Committed, Freed (released) or Expired.
-- due is when a live hold expires, and when any other id is forgotten.
CREATE TABLE ids (
  due timestamptz NOT NULL, amount bigint NOT NULL, answer bigint NOT NULL, state "char" NOT NULL,
  key text COLLATE "C", id text COLLATE "C", PRIMARY KEY (key, id));
CREATE INDEX ON ids (due) WHERE state = 'L';
CREATE INDEX ON ids (due) WHERE state <> 'L';

CREATE OR REPLACE FUNCTION after_ms(ms bigint) RETURNS timestamptz LANGUAGE sql AS
  $$ SELECT clock_timestamp() + ms * interval '1 ms' $$;

-- The generator writes only keys that it has loaded, so none has to be created here.
CREATE OR REPLACE FUNCTION stock_write(op int, k text, i text, qty bigint, ttl bigint, OUT code int, OUT n bigint)
LANGUAGE plpgsql AS $$
DECLARE
  known ids;
  id_window bigint := current_setting('stock.id_window_ms');
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended(k, 0));
  SELECT * INTO known FROM ids WHERE key = k AND id = i;
  code := 0;
  n := 0;
  IF known.state IS NULL THEN
    IF op = 32 THEN -- add
      UPDATE stock SET on_hand = on_hand + qty WHERE key = k AND on_hand + qty >= held RETURNING on_hand INTO n;
      known.state := CASE WHEN FOUND THEN 'A' ELSE 'D' END;
    ELSIF op = 34 THEN -- reserve
      UPDATE stock SET held = held + qty WHERE key = k AND on_hand - held >= qty RETURNING on_hand - held INTO n;
      known.state := CASE WHEN FOUND THEN 'L' ELSE 'R' END;
    ELSIF op = 36 THEN -- release
      known.state := 'F';
    ELSE
      code := 7; -- NOHOLD
      RETURN;
    END IF;
    IF n IS NULL THEN code := 1; n := 0; END IF; -- INSUFFICIENT
    INSERT INTO ids VALUES (after_ms(CASE WHEN known.state = 'L' THEN ttl ELSE id_window END), qty, n, known.state, k, i);
  ELSIF op IN (32, 34) THEN
    n := known.answer;
    code := CASE
      WHEN op = 34 AND known.state = 'F' AND known.amount = 0 THEN 5 -- RELEASED
      WHEN known.amount <> qty OR (op = 32) <> (known.state IN ('A', 'D')) THEN 3 -- CONFLICT
      WHEN known.state IN ('D', 'R') THEN 1
      ELSE 0 END;
  ELSIF known.state = 'L' AND op = 38 THEN -- extend
    UPDATE ids SET due = greatest(due, after_ms(ttl)) WHERE key = k AND id = i;
  ELSIF known.state = 'L' THEN -- commit or release
    UPDATE stock SET held = held - known.amount, on_hand = on_hand - CASE WHEN op = 35 THEN known.amount ELSE 0 END WHERE key = k;
    UPDATE ids SET state = (CASE WHEN op = 35 THEN 'C' ELSE 'F' END)::"char", due = after_ms(id_window) WHERE key = k AND id = i;
  ELSIF known.state = 'C' THEN
    code := CASE WHEN op = 35 THEN 0 ELSE 6 END; -- COMMITTED
  ELSIF op <> 36 THEN
    code := CASE known.state WHEN 'E' THEN 4 WHEN 'F' THEN 5 ELSE 7 END; -- EXPIRED, RELEASED, NOHOLD
  END IF;
END $$;

-- stock_writes runs unrelated commands in one transaction. place counts from 1.
CREATE OR REPLACE FUNCTION stock_writes(ops int[], keys text[], names text[], qtys bigint[], ttls bigint[])
RETURNS TABLE (place int, code int, n bigint) LANGUAGE plpgsql AS $$
DECLARE
  outcome record;
BEGIN
  FOR place IN SELECT p FROM generate_subscripts(keys, 1) p ORDER BY hashtextextended(keys[p], 0) LOOP
    outcome := stock_write(ops[place], keys[place], names[place], qtys[place], ttls[place]);
    code := outcome.code;
    n := outcome.n;
    RETURN NEXT;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION expire_holds(most int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  hold record;
  freed bigint;
  seen int := 0;
BEGIN
  FOR hold IN SELECT * FROM (SELECT key, id FROM ids WHERE state = 'L' AND due < now() ORDER BY due LIMIT most) overdue
              ORDER BY hashtextextended(key, 0) LOOP
    seen := seen + 1;
    PERFORM pg_advisory_xact_lock(hashtextextended(hold.key, 0));
    UPDATE ids SET state = 'E', due = after_ms(current_setting('stock.id_window_ms')::bigint)
      WHERE key = hold.key AND id = hold.id AND (state = 'L' AND due < now()) IS TRUE -- so as to use the primary key
      RETURNING amount INTO freed;
    IF FOUND THEN UPDATE stock SET held = held - freed WHERE key = hold.key; END IF;
  END LOOP;
  RETURN seen;
END $$;

CREATE OR REPLACE FUNCTION forget_ids(most int) RETURNS int LANGUAGE sql AS $$
  WITH gone AS (
    DELETE FROM ids WHERE ctid = ANY (ARRAY(SELECT ctid FROM ids WHERE state <> 'L' AND due < now() ORDER BY due LIMIT most))
    RETURNING 1)
  SELECT count(*)::int FROM gone
$$;
