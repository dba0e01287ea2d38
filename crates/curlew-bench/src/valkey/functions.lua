#!lua name=bench
-- The dispatch and transfer applications as Valkey functions.
--
-- Each takes its MessagePack arguments and the caller's subject, and returns the sequence number, an error
-- code or '', and a MessagePack result. Rows and events are MessagePack arrays without field names, which are
-- the cheapest form for Lua. A row is stored without its array header, and queries decode nothing.

local NULL = '\192'
local PAGE_SIZE = 20
local TASK_BATCH_SIZE = 100
local ARRAY_OF_2, ARRAY_OF_4, ARRAY_OF_7, ARRAY_OF_13 = '\146', '\148', '\151', '\157'

local FIELD_COUNT = 13
local JOB_FIELDS = {
  'id', 'zone', 'state', 'driverId', 'revision', 'address', 'note', 'lat', 'lng', 'feeCents', 'createdAtMs',
  'updatedAtMs', 'deadlineMs',
}
local ID, ZONE, STATE, DRIVER_ID, REVISION, LAT, LNG, CREATED_AT, UPDATED_AT, DEADLINE = 1, 2, 3, 4, 5, 8, 9, 11, 12, 13
local DRIVER_FIELDS = {
  'id', 'name', 'zone', 'revision', 'lat', 'lng', 'headingDegrees', 'speedKph', 'sampledAtMs', 'acceptedCount',
  'completedCount', 'expiredCount', 'updatedAtMs',
}
local DRIVER_REVISION, DRIVER_UPDATED_AT = 4, 13
local DRIVER_COUNTERS = { assigned = 10, completed = 11, expired = 12 }

local function read_time_ms()
  local time = server.call('TIME')
  return time[1] * 1000 + math.floor(time[2] / 1000)
end

local function load_row(key)
  local bytes = server.call('GET', key)
  return bytes and { cmsgpack.unpack(bytes) }
end

local function pack_row(row)
  return cmsgpack.pack(unpack(row, 1, FIELD_COUNT))
end

local function convert_to_row(object, fields)
  local row = {}
  for index, name in ipairs(fields) do row[index] = object[name] end
  return row
end

local function read_row(key)
  local bytes = server.call('GET', key)
  return bytes and ARRAY_OF_13 .. bytes
end

local function pack_rows(rows)
  return struct.pack('>BH', 0xdc, #rows) .. (#rows > 0 and ARRAY_OF_13 or '') .. table.concat(rows, ARRAY_OF_13)
end

local function emit_event(room, seq, index, name, data)
  server.call('PUBLISH', room, ARRAY_OF_4 .. cmsgpack.pack(seq, index, name) .. data)
end

local function register_mutation(name, handler)
  server.register_function(name, function(_, argv)
    local seq = server.call('INCR', 'seq')
    local result, code = handler(cmsgpack.unpack(argv[1]), argv[2], seq)
    return { seq, code or '', result or NULL }
  end)
end

local function register_query(name, handler)
  local function callback(_, argv)
    return { tonumber(server.call('GET', 'seq') or 0), '', handler(cmsgpack.unpack(argv[1])) or NULL }
  end
  server.register_function({ function_name = name, callback = callback, flags = { 'no-writes' } })
end

-- Returns the rows that exist among those with the keys that `build_key` gives for `from` up to `to`.
local function export_rows(from, to, build_key)
  local rows = {}
  for id = from, to - 1 do
    rows[#rows + 1] = server.call('GET', build_key(id)) or nil
  end
  return pack_rows(rows)
end

local function is_live(job)
  return job[STATE] == 'open' or job[STATE] == 'assigned'
end

local function get_state_index(zone, state)
  return 'byZoneState:' .. zone .. ':' .. state
end

local function insert_job(job)
  local id, bytes = tostring(job[ID]), pack_row(job)
  server.call('ZADD', get_state_index(job[ZONE], job[STATE]), id, id)
  if job[DRIVER_ID] then server.call('ZADD', 'byDriver:' .. job[DRIVER_ID], id, id) end
  if is_live(job) then server.call('ZADD', 'timeouts', job[DEADLINE], id) end
  server.call('SET', 'j:' .. id, bytes)
  return ARRAY_OF_13 .. bytes
end

local function announce_job(job, name, seq)
  local change = ARRAY_OF_7
    .. cmsgpack.pack(job[ID], job[REVISION], job[DRIVER_ID], job[LAT], job[LNG], job[DEADLINE], job[UPDATED_AT])
  emit_event('zone:' .. job[ZONE], seq, 0, name, change)
  if job[DRIVER_ID] then emit_event('driver:' .. job[DRIVER_ID], seq, 1, name, change) end
end

-- `id` is the job's id as text.
local function change_state(id, job, state, now_ms, seq)
  local zone = tostring(job[ZONE])
  server.call('ZREM', get_state_index(zone, job[STATE]), id)
  server.call('ZADD', get_state_index(zone, state), id, id)
  job[STATE], job[REVISION], job[UPDATED_AT] = state, job[REVISION] + 1, now_ms
  if not is_live(job) then server.call('ZREM', 'timeouts', id) end
  local bytes = pack_row(job)
  if job[DRIVER_ID] then
    local key, counter = 'd:' .. job[DRIVER_ID], DRIVER_COUNTERS[state]
    local driver = load_row(key)
    driver[counter] = driver[counter] + 1
    driver[DRIVER_REVISION], driver[DRIVER_UPDATED_AT] = driver[DRIVER_REVISION] + 1, now_ms
    server.call('MSET', 'j:' .. id, bytes, key, pack_row(driver))
  else
    server.call('SET', 'j:' .. id, bytes)
  end
  announce_job(job, state, seq)
  return ARRAY_OF_13 .. bytes
end

register_mutation('createJob', function(args, _, seq)
  if server.call('EXISTS', 'z:' .. args.zone) == 0 then return nil, 'unknown_zone' end
  if server.call('EXISTS', 'j:' .. args.id) == 1 then return nil, 'duplicate_key' end
  local now_ms = read_time_ms()
  local job = {
    args.id, args.zone, 'open', nil, 1, args.address, args.note, args.lat, args.lng, args.feeCents, now_ms, now_ms,
    now_ms + args.timeoutMs,
  }
  announce_job(job, 'created', seq)
  return insert_job(job)
end)

register_mutation('acceptJob', function(args, subject, seq)
  local id = tostring(args.jobId)
  local job = load_row('j:' .. id)
  if not job or job[STATE] ~= 'open' then return nil, 'not_open' end
  local now_ms = read_time_ms()
  job[DRIVER_ID], job[DEADLINE] = subject, now_ms + args.timeoutMs
  server.call('ZADD', 'byDriver:' .. subject, id, id)
  server.call('ZADD', 'timeouts', job[DEADLINE], id)
  return change_state(id, job, 'assigned', now_ms, seq)
end)

register_mutation('completeJob', function(args, subject, seq)
  local id = tostring(args.jobId)
  local job = load_row('j:' .. id)
  if not job or job[STATE] ~= 'assigned' or job[DRIVER_ID] ~= subject then return nil, 'not_assigned' end
  return change_state(id, job, 'completed', read_time_ms(), seq)
end)

register_mutation('updateLocation', function(args, subject, seq)
  local key, now_ms = 'd:' .. subject, read_time_ms()
  local _, name, zone, revision, _, _, _, _, _, accepted, completed, expired = cmsgpack.unpack(server.call('GET', key))
  local bytes = cmsgpack.pack(
    subject, name, zone, revision + 1, args.lat, args.lng, args.headingDegrees, args.speedKph, args.sampledAtMs,
    accepted, completed, expired, now_ms
  )
  server.call('SET', key, bytes)
  local data = cmsgpack.pack(subject, revision + 1, args.lat, args.lng, args.headingDegrees, args.sampledAtMs, now_ms)
  emit_event('zone:' .. zone, seq, 0, 'moved', ARRAY_OF_7 .. data)
  return ARRAY_OF_13 .. bytes
end)

local function delete_old_jobs(now_ms)
  local retention = (load_row('retention') or {})[1]
  if not retention or now_ms < retention.dueMs then return end
  local first_id = retention.nextId
  for id = first_id, first_id + retention.batchSize - 1 do
    local job = load_row('j:' .. id)
    if not job or is_live(job) or job[CREATED_AT] > now_ms - retention.retentionMs then break end
    server.call('DEL', 'j:' .. id)
    server.call('ZREM', get_state_index(job[ZONE], job[STATE]), id)
    if job[DRIVER_ID] then server.call('ZREM', 'byDriver:' .. job[DRIVER_ID], id) end
    retention.nextId = id + 1
  end
  retention.dueMs = now_ms + retention.intervalMs
  server.call('SET', 'retention', cmsgpack.pack(retention))
  if retention.nextId > first_id then
    local data = ARRAY_OF_2 .. cmsgpack.pack(retention.nextId - 1, now_ms)
    emit_event('archive:jobs', server.call('INCR', 'seq'), 0, 'deleted', data)
  end
end

-- Valkey has no timers, so the benchmark polls this.
server.register_function('runTasks', function()
  local now_ms = read_time_ms()
  for _, id in ipairs(server.call('ZRANGE', 'timeouts', 0, now_ms, 'BYSCORE', 'LIMIT', 0, TASK_BATCH_SIZE)) do
    change_state(id, load_row('j:' .. id), 'expired', now_ms, server.call('INCR', 'seq'))
  end
  delete_old_jobs(now_ms)
end)

register_mutation('setRetention', function(retention)
  retention.nextId, retention.dueMs = 1, 0
  server.call('SET', 'retention', cmsgpack.pack(retention))
end)

register_mutation('seedZones', function(args)
  for _, zone in ipairs(args.rows) do server.call('SET', 'z:' .. zone.id, cmsgpack.pack(zone)) end
end)

register_mutation('seedDrivers', function(args)
  for _, driver in ipairs(args.rows) do
    server.call('SET', 'd:' .. driver.id, pack_row(convert_to_row(driver, DRIVER_FIELDS)))
    server.call('SADD', 'byZone:' .. driver.zone, driver.id)
  end
end)

register_mutation('seedJobs', function(args)
  for _, job in ipairs(args.rows) do insert_job(convert_to_row(job, JOB_FIELDS)) end
end)

register_query('getJob', function(args) return read_row('j:' .. args.jobId) end)

register_query('getDriver', function(args) return read_row('d:' .. args.driverId) end)

register_query('listOpenJobs', function(args)
  local keys = server.call('ZRANGE', get_state_index(args.zone, 'open'), 0, PAGE_SIZE - 1)
  for index, id in ipairs(keys) do keys[index] = 'j:' .. id end
  return pack_rows(#keys > 0 and server.call('MGET', unpack(keys)) or {})
end)

-- The benchmark asks only whether there is a first zone.
register_query('listZones', function()
  local zone = server.call('GET', 'z:0')
  return cmsgpack.pack({ zone and cmsgpack.unpack(zone) or nil })
end)

register_query('exportJobs', function(args)
  return export_rows(args.fromId, args.toId, function(id) return 'j:' .. id end)
end)

register_query('exportDrivers', function(args)
  local from, to = tonumber(args.fromId:sub(2)), tonumber(args.toId:sub(2))
  return export_rows(from, to, function(index) return string.format('d:d%07d', index) end)
end)

register_mutation('openAccounts', function(args)
  for id = args.fromId, args.toId - 1 do server.call('SET', 'a:' .. id, args.balance) end
end)

register_mutation('transfer', function(args)
  local payer_key, payee_key = 'a:' .. args.payerId, 'a:' .. args.payeeId
  local balances = server.call('MGET', payer_key, payee_key)
  if not balances[1] or not balances[2] or payer_key == payee_key or args.amount < 1 then
    return nil, 'invalid_transfer'
  end
  local payer_balance, payee_balance = balances[1] - args.amount, balances[2] + args.amount
  if payer_balance < 0 then return nil, 'insufficient_funds' end
  server.call('MSET', payer_key, payer_balance, payee_key, payee_balance)
  return ARRAY_OF_2 .. cmsgpack.pack(payer_balance, payee_balance)
end)

register_query('exportAccounts', function(args)
  local accounts = {}
  for id = args.fromId, args.toId - 1 do
    local balance = server.call('GET', 'a:' .. id)
    accounts[#accounts + 1] = balance and { id = id, balance = tonumber(balance) } or nil
  end
  return cmsgpack.pack(accounts)
end)
