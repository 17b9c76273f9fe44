#!lua name=stock

-- Larch's stock commands as Redis functions.
--
-- A key is a hash of o (on hand) and h (held). An id is the string "key id",
-- which holds "state amount answer" and expires one id window after it settles.
-- Live holds are also in a sorted set by deadline, which sweep empties.

local window = 'ID_WINDOW_MS'

local function now_ms()
  local t = redis.call('TIME')
  return t[1] * 1000 + math.floor(t[2] / 1000)
end

local function recall(id)
  local record = redis.call('GET', id)
  if record then return string.match(record, '(%u+) (%S+) (%S+)') end
end

local function finish(key, id, ending, quantity, answer)
  if ending == 'COMMITTED' then redis.call('HINCRBY', key, 'o', '-' .. quantity) end
  redis.call('HINCRBY', key, 'h', '-' .. quantity)
  redis.call('SET', id, ending .. ' ' .. quantity .. ' ' .. answer, 'PX', window)
  redis.call('ZREM', 'deadlines', id)
end

redis.register_function('add', function(keys, args)
  local id = keys[1] .. ' ' .. args[1]
  local state, delta, answer = recall(id)
  if state then
    if state ~= 'ADDED' and state ~= 'DENIED' or delta ~= args[2] then return {err = 'CONFLICT id'} end
    if state == 'DENIED' then return {err = 'INSUFFICIENT stock'} end
    return tonumber(answer)
  end
  if tonumber(args[2]) < 0 then
    local counts = redis.call('HMGET', keys[1], 'o', 'h')
    if (counts[1] or 0) + args[2] < tonumber(counts[2] or 0) then
      redis.call('SET', id, 'DENIED ' .. args[2] .. ' 0', 'PX', window)
      return {err = 'INSUFFICIENT stock'}
    end
  end
  answer = redis.call('HINCRBY', keys[1], 'o', args[2])
  redis.call('SET', id, 'ADDED ' .. args[2] .. ' ' .. answer, 'PX', window)
  return answer
end)

redis.register_function('reserve', function(keys, args)
  local id = keys[1] .. ' ' .. args[1]
  local state, quantity, answer = recall(id)
  if state then
    if quantity == '0' then return {err = 'RELEASED hold'} end
    if state == 'ADDED' or state == 'DENIED' or quantity ~= args[2] then return {err = 'CONFLICT id'} end
    if state == 'REFUSED' then return {err = 'INSUFFICIENT stock'} end
    return tonumber(answer)
  end
  local counts = redis.call('HMGET', keys[1], 'o', 'h')
  answer = (counts[1] or 0) - (counts[2] or 0) - args[2]
  if answer < 0 then
    redis.call('SET', id, 'REFUSED ' .. args[2] .. ' 0', 'PX', window)
    return {err = 'INSUFFICIENT stock'}
  end
  redis.call('HINCRBY', keys[1], 'h', args[2])
  redis.call('SET', id, 'LIVE ' .. args[2] .. ' ' .. answer)
  redis.call('ZADD', 'deadlines', now_ms() + args[3] + 1, id)
  return answer
end)

redis.register_function('extend', function(keys, args)
  local id = keys[1] .. ' ' .. args[1]
  local state = recall(id)
  if state == 'LIVE' then
    redis.call('ZADD', 'deadlines', 'GT', now_ms() + args[2] + 1, id)
    return 0
  elseif state == 'EXPIRED' or state == 'RELEASED' or state == 'COMMITTED' then
    return {err = state .. ' hold'}
  end
  return {err = 'NOHOLD hold'}
end)

redis.register_function('commit', function(keys, args)
  local id = keys[1] .. ' ' .. args[1]
  local state, quantity, answer = recall(id)
  if state == 'LIVE' then
    finish(keys[1], id, 'COMMITTED', quantity, answer)
  elseif state == 'EXPIRED' or state == 'RELEASED' then
    return {err = state .. ' hold'}
  elseif state ~= 'COMMITTED' then
    return {err = 'NOHOLD hold'}
  end
  return 0
end)

redis.register_function('release', function(keys, args)
  local id = keys[1] .. ' ' .. args[1]
  local state, quantity, answer = recall(id)
  if state == 'LIVE' then
    finish(keys[1], id, 'RELEASED', quantity, answer)
  elseif state == 'COMMITTED' then
    return {err = 'COMMITTED hold'}
  elseif not state then
    redis.call('SET', id, 'RELEASED 0 0', 'PX', window)
  end
  return 0
end)

redis.register_function('sweep', function()
  for _, id in ipairs(redis.call('ZRANGE', 'deadlines', 0, now_ms(), 'BYSCORE', 'LIMIT', 0, 200)) do
    local _, quantity, answer = recall(id)
    finish(string.match(id, '%S+'), id, 'EXPIRED', quantity, answer)
  end
  return 0
end)
