-- Larch's cart commands as PostgreSQL functions, for a cart whose lines have different keys. This follows stock.sql.
--
-- A cart is one row, with its lines in two arrays. Whoever takes several advisory locks takes those of carts
-- before those of stock keys, and each kind in order, so there are no deadlocks.

DROP TABLE IF EXISTS carts CASCADE;

-- state is Live, Committed, Freed (released) or Expired. due is when a live cart expires, and when any other is forgotten.
-- tried is the last version that was tried, asked a hash of its lines, and refusal its answer if it was refused.
CREATE TABLE carts (
  due timestamptz NOT NULL, tried bigint NOT NULL, in_force bigint NOT NULL, asked bigint, state "char" NOT NULL,
  name text COLLATE "C" PRIMARY KEY, refusal text, keys text[] COLLATE "C", quantities bigint[]);
CREATE INDEX ON carts (due) WHERE state = 'L';
CREATE INDEX ON carts (due) WHERE state <> 'L';

CREATE OR REPLACE FUNCTION lock_all(names text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(h) FROM (SELECT hashtextextended(k, 0) h FROM unnest(names) k ORDER BY 1) ordered;
END $$;

-- move_stock adds multiples of the quantities to both counts.
CREATE OR REPLACE FUNCTION move_stock(ks text[], qtys bigint[], on_hand_times int, held_times int) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF ks IS NOT NULL THEN
    UPDATE stock SET on_hand = on_hand + on_hand_times * l.qty, held = held + held_times * l.qty
      FROM unnest(ks, qtys) l (k, qty) WHERE key = l.k;
  END IF;
END $$;

-- hold_all holds every line or none, and returns Larch's refusal in the latter case.
-- Most carts are granted, so it tries first, and puts back what it took if some line is short.
CREATE OR REPLACE FUNCTION hold_all(ks text[], qtys bigint[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  got text[];
  got_qtys bigint[];
BEGIN
  WITH taken AS (
    UPDATE stock SET held = held + l.qty FROM unnest(ks, qtys) l (k, qty)
      WHERE key = l.k AND on_hand - held >= l.qty RETURNING l.k, l.qty)
  SELECT array_agg(k), array_agg(qty) INTO got, got_qtys FROM taken;
  IF cardinality(got) = cardinality(ks) THEN RETURN NULL; END IF;
  PERFORM move_stock(got, got_qtys, 0, -1);
  RETURN (SELECT string_agg(format('line %s has %s', line, on_hand - held), ', ')
          FROM unnest(ks, qtys) WITH ORDINALITY l (k, qty, line) JOIN stock ON key = l.k WHERE on_hand - held < l.qty);
END $$;

-- cart_write takes its own locks, unless its caller has them.
CREATE OR REPLACE FUNCTION cart_write(op int, cart text, version bigint, ttl bigint, ks text[], qtys bigint[], locked bool,
  OUT code int, OUT short text) LANGUAGE plpgsql AS $$
DECLARE
  known carts;
  lines bigint;
BEGIN
  IF NOT locked THEN PERFORM pg_advisory_xact_lock(hashtextextended(cart, 0)); END IF;
  code := 0;
  IF op = 65 THEN -- extend
    UPDATE carts SET due = greatest(due, after_ms(ttl)) WHERE name = cart AND (state = 'L') IS TRUE;
    IF FOUND THEN RETURN; END IF;
  END IF;
  SELECT * INTO known FROM carts WHERE name = cart;
  IF known.state <> 'L' THEN
    code := CASE
      WHEN known.state = 'C' AND op = 66 THEN CASE WHEN version = known.in_force THEN 0 ELSE 3 END -- CONFLICT
      WHEN known.state = 'C' THEN 6 -- COMMITTED
      WHEN op = 68 THEN 0
      WHEN known.state = 'E' THEN 4 -- EXPIRED
      ELSE 5 END; -- RELEASED
  ELSIF op = 64 THEN -- reserve
    lines := hash_array_extended(ks, hash_array_extended(qtys, 0));
    IF version < known.tried THEN code := 2; RETURN; END IF; -- MISMATCH
    IF version = known.tried THEN
      short := known.refusal;
      code := CASE WHEN lines <> known.asked THEN 3 WHEN short IS NULL THEN 0 ELSE 1 END;
      RETURN;
    END IF;
    IF NOT locked THEN PERFORM lock_all(ks || known.keys); END IF;
    IF known.keys IS NOT NULL THEN PERFORM move_stock(known.keys, known.quantities, 0, -1); END IF;
    short := hold_all(ks, qtys);
    IF short IS NULL THEN
      known.in_force := version;
      known.keys := ks;
      known.quantities := qtys;
    ELSE
      code := 1; -- INSUFFICIENT
      PERFORM move_stock(known.keys, known.quantities, 0, 1);
    END IF;
    IF known.state IS NULL THEN
      INSERT INTO carts
        VALUES (after_ms(ttl), version, coalesce(known.in_force, 0), lines, 'L', cart, short, known.keys, known.quantities);
    ELSE
      UPDATE carts SET due = greatest(due, after_ms(ttl)), tried = version, in_force = known.in_force, asked = lines,
        refusal = short, keys = known.keys, quantities = known.quantities WHERE name = cart;
    END IF;
  ELSIF known.state IS NULL AND op = 68 THEN -- a release that came first
    INSERT INTO carts VALUES (after_ms(current_setting('stock.id_window_ms')::bigint), 0, 0, NULL, 'F', cart);
  ELSIF known.state IS NULL THEN
    code := 7; -- NOHOLD
  ELSIF op = 66 AND version <> known.in_force THEN
    code := 2;
  ELSE -- commit or release
    IF NOT locked THEN PERFORM lock_all(known.keys); END IF;
    PERFORM move_stock(known.keys, known.quantities, CASE WHEN op = 66 THEN -1 ELSE 0 END, -1);
    UPDATE carts SET state = (CASE WHEN op = 66 THEN 'C' ELSE 'F' END)::"char", keys = NULL, quantities = NULL,
      due = after_ms(current_setting('stock.id_window_ms')::bigint) WHERE name = cart;
  END IF;
END $$;

-- shop_writes runs unrelated commands on carts and on keys in one transaction, and answers them in order.
-- The lines of all are in ks and qtys, and those of command i end at last_lines[i].
CREATE OR REPLACE FUNCTION shop_writes(ops int[], names text[], ids text[], ns bigint[], ttls bigint[],
  last_lines int[], ks text[], qtys bigint[]) RETURNS TABLE (code int, n bigint, short text) LANGUAGE plpgsql AS $$
DECLARE
  outcome record;
  first_line int := 1;
BEGIN
  PERFORM lock_all(ARRAY(SELECT name FROM unnest(ops, names) c (op, name) WHERE op >= 64));
  PERFORM lock_all(ks || ARRAY(SELECT name FROM unnest(ops, names) c (op, name) WHERE op < 64) ||
    ARRAY(SELECT unnest(keys) FROM unnest(ops, names) c (op, cart) JOIN carts ON name = c.cart WHERE op IN (64, 66, 68)));
  FOR i IN 1 .. cardinality(ops) LOOP
    IF ops[i] < 64 THEN
      outcome := stock_write(ops[i], names[i], ids[i], ns[i], ttls[i]);
      code := outcome.code;
      n := outcome.n;
      short := NULL;
    ELSE
      outcome := cart_write(ops[i], names[i], ns[i], ttls[i], ks[first_line:last_lines[i]], qtys[first_line:last_lines[i]], true);
      code := outcome.code;
      n := 0;
      short := outcome.short;
      first_line := last_lines[i] + 1;
    END IF;
    RETURN NEXT;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION expire_carts(most int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  overdue text[] := ARRAY(SELECT name FROM carts WHERE state = 'L' AND due < now() ORDER BY due LIMIT most);
  ks text[];
  qtys bigint[];
BEGIN
  PERFORM lock_all(overdue);
  -- Some may have been extended or ended before their locks came. IS TRUE keeps the planner to the primary key.
  WITH still AS (SELECT name, keys, quantities FROM carts WHERE name = ANY (overdue) AND (state = 'L' AND due < now()) IS TRUE),
    ended AS (
      UPDATE carts SET state = 'E', keys = NULL, quantities = NULL, due = after_ms(current_setting('stock.id_window_ms')::bigint)
        WHERE name = ANY (ARRAY(SELECT name FROM still)))
  SELECT array_agg(k), array_agg(qty) INTO ks, qtys
    FROM (SELECT k, sum(qty)::bigint qty FROM still, unnest(keys, quantities) l (k, qty) GROUP BY k) summed;
  PERFORM lock_all(ks);
  PERFORM move_stock(ks, qtys, 0, -1);
  RETURN cardinality(overdue);
END $$;

CREATE OR REPLACE FUNCTION forget_carts(most int) RETURNS int LANGUAGE sql AS $$
  WITH gone AS (
    DELETE FROM carts WHERE ctid = ANY (ARRAY(SELECT ctid FROM carts WHERE state <> 'L' AND due < now() ORDER BY due LIMIT most))
    RETURNING 1)
  SELECT count(*)::int FROM gone
$$;
