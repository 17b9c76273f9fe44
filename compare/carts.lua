#!lua name=carts

-- Larch's cart commands as Redis functions, for a cart whose lines are in one store and have different keys.
--
-- A store's keys, its carts and its sorted set of deadlines share a hash tag, so each function stays within one slot of
-- a Redis Cluster. The first two keys of a call are the cart and that set. Counts are as in stock.lua.
--
-- A cart is one string in MessagePack: its state; the last version that was tried; that version's refusal and its lines
-- as a text, both empty if it was granted; the version in force; and the keys and quantities that it holds.
-- An ended cart keeps only its state and the version that was sold, for the id window.

local window = 'ID_WINDOW_MS'
local call, pack, unpack

-- Redis offers its libraries only once a function runs.
local function register(name, body)
  redis.register_function(name, function(keys, args)
    call, pack, unpack = redis.call, cmsgpack.pack, cmsgpack.unpack
    return body(keys, args)
  end)
end

local function now_ms()
  local t = call('TIME')
  return t[1] * 1000 + math.floor(t[2] / 1000)
end

local function recall(name)
  local record = call('GET', name)
  if record then return unpack(record) end
end

local function describe(keys, quantities)
  return table.concat(keys, ' ') .. ' ' .. table.concat(quantities, ' ')
end

local function give_up(keys, quantities, sold)
  for i, key in ipairs(keys) do
    local minus = '-' .. quantities[i]
    call('HINCRBY', key, 'h', minus)
    if sold then call('HINCRBY', key, 'o', minus) end
  end
end

local function finish(name, deadlines, ending, version, keys, quantities)
  give_up(keys, quantities, ending == 'COMMITTED')
  call('SET', name, pack(ending, version), 'PX', window)
  call('ZREM', deadlines, name)
end

-- shortages returns Larch's refusal, or '' if every line can be had. What the cart holds already counts as available.
local function shortages(keys, quantities, held_keys, held_quantities)
  local short, own = {}, {}
  for i, key in ipairs(held_keys) do own[key] = held_quantities[i] end
  for i, key in ipairs(keys) do
    local counts = call('HMGET', key, 'o', 'h')
    local available = (counts[1] or 0) - (counts[2] or 0) + (own[key] or 0)
    if available < tonumber(quantities[i]) then short[#short + 1] = string.format('line %d has %d', i, available) end
  end
  return short[1] and 'INSUFFICIENT ' .. table.concat(short, ', ') or ''
end

-- The lines' keys follow the first two. The arguments are the version, the ttl and the lines' quantities.
register('cart_reserve', function(all_keys, args)
  local name, version, keys, quantities = all_keys[1], tonumber(args[1]), {}, {}
  for i = 3, #all_keys do keys[i - 2], quantities[i - 2] = all_keys[i], args[i] end
  local state, tried, refusal, asked, in_force, held_keys, held_quantities = recall(name)
  if not state then
    in_force, held_keys, held_quantities = 0, {}, {}
  elseif state ~= 'OPEN' then
    return {err = state .. ' cart'}
  elseif version < tried then
    return {err = 'MISMATCH version'}
  elseif version == tried then
    if refusal == '' then asked = describe(held_keys, held_quantities) end
    if asked ~= describe(keys, quantities) then return {err = 'CONFLICT version'} end
    return refusal == '' and 0 or {err = refusal}
  end
  refusal, asked = shortages(keys, quantities, held_keys, held_quantities), ''
  if refusal == '' then
    give_up(held_keys, held_quantities)
    for i, key in ipairs(keys) do call('HINCRBY', key, 'h', quantities[i]) end
    in_force, held_keys, held_quantities = version, keys, quantities
  else
    asked = describe(keys, quantities)
  end
  call('SET', name, pack('OPEN', version, refusal, asked, in_force, held_keys, held_quantities))
  call('ZADD', all_keys[2], 'GT', now_ms() + args[2] + 1, name)
  return refusal == '' and 0 or {err = refusal}
end)

register('cart_extend', function(keys, args)
  local state = recall(keys[1])
  if state ~= 'OPEN' then return {err = (state or 'NOHOLD') .. ' cart'} end
  call('ZADD', keys[2], 'GT', now_ms() + args[1] + 1, keys[1])
  return 0
end)

register('cart_commit', function(keys, args)
  local version = tonumber(args[1])
  local state, tried, _, _, in_force, held_keys, held_quantities = recall(keys[1])
  if state == 'COMMITTED' then return tried == version and 0 or {err = 'CONFLICT version'} end
  if state ~= 'OPEN' then return {err = (state or 'NOHOLD') .. ' cart'} end
  if version ~= in_force then return {err = 'MISMATCH version'} end
  finish(keys[1], keys[2], 'COMMITTED', version, held_keys, held_quantities)
  return 0
end)

register('cart_release', function(keys)
  local state, _, _, _, _, held_keys, held_quantities = recall(keys[1])
  if state == 'COMMITTED' then return {err = 'COMMITTED cart'} end
  if state == 'OPEN' or not state then finish(keys[1], keys[2], 'RELEASED', 0, held_keys or {}, held_quantities) end
  return 0
end)

-- The one key is a store's deadlines. A call is kept short, since nothing else runs meanwhile.
register('cart_sweep', function(keys)
  for _, name in ipairs(call('ZRANGE', keys[1], 0, now_ms(), 'BYSCORE', 'LIMIT', 0, 100)) do
    local _, _, _, _, _, held_keys, held_quantities = recall(name)
    finish(name, keys[1], 'EXPIRED', 0, held_keys, held_quantities)
  end
  return 0
end)
