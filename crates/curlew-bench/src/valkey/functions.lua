#!lua name=bench
-- The dispatch and transfer applications as Valkey functions.
--
-- Each takes its MessagePack arguments and the caller's subject, and returns the sequence number, an error
-- code or '', and a MessagePack result. Rows are stored as MessagePack, so that queries decode nothing.

local NULL = '\192'
local PAGE_SIZE = 20
local TASK_BATCH_SIZE = 100
local DELETION_INTERVAL_MS = 100
local EVENT_NAMES = { open = 'created', assigned = 'assigned', completed = 'completed', expired = 'expired' }
local COUNTER_NAMES = { assigned = 'acceptedCount', completed = 'completedCount', expired = 'expiredCount' }

local function read_time_ms()
  local time = server.call('TIME')
  return time[1] * 1000 + math.floor(time[2] / 1000)
end

local function load_row(key)
  local bytes = server.call('GET', key)
  return bytes and cmsgpack.unpack(bytes)
end

local function store_row(key, row)
  local bytes = cmsgpack.pack(row)
  server.call('SET', key, bytes)
  return bytes
end

local function pack_array(items)
  return struct.pack('>BH', 0xdc, #items) .. table.concat(items)
end

local function emit_event(room, seq, index, name, data)
  server.call('PUBLISH', room, cmsgpack.pack({ seq, index, name, data }))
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
  return pack_array(rows)
end

local function is_live(job)
  return job.state == 'open' or job.state == 'assigned'
end

local function get_state_index(job)
  return 'byZoneState:' .. job.zone .. ':' .. job.state
end

local function insert_job(job)
  server.call('ZADD', get_state_index(job), job.id, job.id)
  if job.driverId then server.call('ZADD', 'byDriver:' .. job.driverId, job.id, job.id) end
  if is_live(job) then server.call('ZADD', 'timeouts', job.deadlineMs, job.id) end
  return store_row('j:' .. job.id, job)
end

local function announce_job(job, seq)
  local change = {
    jobId = job.id, revision = job.revision, driverId = job.driverId, lat = job.lat, lng = job.lng,
    deadlineMs = job.deadlineMs, atMs = job.updatedAtMs,
  }
  emit_event('zone:' .. job.zone, seq, 0, EVENT_NAMES[job.state], change)
  if job.driverId then emit_event('driver:' .. job.driverId, seq, 1, job.state, change) end
end

local function change_state(job, state, now_ms, seq)
  server.call('ZREM', get_state_index(job), job.id)
  job.state, job.revision, job.updatedAtMs = state, job.revision + 1, now_ms
  server.call('ZADD', get_state_index(job), job.id, job.id)
  if not is_live(job) then server.call('ZREM', 'timeouts', job.id) end
  if job.driverId then
    local driver, counter = load_row('d:' .. job.driverId), COUNTER_NAMES[state]
    driver[counter], driver.revision, driver.updatedAtMs = driver[counter] + 1, driver.revision + 1, now_ms
    store_row('d:' .. job.driverId, driver)
  end
  announce_job(job, seq)
  return store_row('j:' .. job.id, job)
end

register_mutation('createJob', function(job, _, seq)
  if server.call('EXISTS', 'z:' .. job.zone) == 0 then return nil, 'unknown_zone' end
  if server.call('EXISTS', 'j:' .. job.id) == 1 then return nil, 'duplicate_key' end
  local now_ms = read_time_ms()
  job.state, job.revision, job.createdAtMs, job.updatedAtMs = 'open', 1, now_ms, now_ms
  job.deadlineMs, job.timeoutMs = now_ms + job.timeoutMs, nil
  announce_job(job, seq)
  return insert_job(job)
end)

register_mutation('acceptJob', function(args, subject, seq)
  local job = load_row('j:' .. args.jobId)
  if not job or job.state ~= 'open' then return nil, 'not_open' end
  local now_ms = read_time_ms()
  job.driverId, job.deadlineMs = subject, now_ms + args.timeoutMs
  server.call('ZADD', 'byDriver:' .. subject, job.id, job.id)
  server.call('ZADD', 'timeouts', job.deadlineMs, job.id)
  return change_state(job, 'assigned', now_ms, seq)
end)

register_mutation('completeJob', function(args, subject, seq)
  local job = load_row('j:' .. args.jobId)
  if not job or job.state ~= 'assigned' or job.driverId ~= subject then return nil, 'not_assigned' end
  return change_state(job, 'completed', read_time_ms(), seq)
end)

register_mutation('updateLocation', function(location, subject, seq)
  local driver = load_row('d:' .. subject)
  for name, value in pairs(location) do driver[name] = value end
  driver.revision, driver.updatedAtMs = driver.revision + 1, read_time_ms()
  emit_event('zone:' .. driver.zone, seq, 0, 'moved', {
    driverId = subject, revision = driver.revision, lat = driver.lat, lng = driver.lng,
    headingDegrees = driver.headingDegrees, sampledAtMs = driver.sampledAtMs, atMs = driver.updatedAtMs,
  })
  return store_row('d:' .. subject, driver)
end)

local function delete_old_jobs(now_ms)
  local retention = load_row('retention')
  if not retention or now_ms < retention.dueMs then return end
  local first_id = retention.nextId
  for id = first_id, first_id + retention.batchSize - 1 do
    local job = load_row('j:' .. id)
    if not job or is_live(job) or job.createdAtMs > now_ms - retention.retentionMs then break end
    server.call('DEL', 'j:' .. id)
    server.call('ZREM', get_state_index(job), id)
    if job.driverId then server.call('ZREM', 'byDriver:' .. job.driverId, id) end
    retention.nextId = id + 1
  end
  retention.dueMs = now_ms + DELETION_INTERVAL_MS
  store_row('retention', retention)
  if retention.nextId > first_id then
    local data = { throughId = retention.nextId - 1, atMs = now_ms }
    emit_event('archive:jobs', server.call('INCR', 'seq'), 0, 'deleted', data)
  end
end

-- Valkey has no timers, so the benchmark polls this.
server.register_function('runTasks', function()
  local now_ms = read_time_ms()
  for _, id in ipairs(server.call('ZRANGE', 'timeouts', 0, now_ms, 'BYSCORE', 'LIMIT', 0, TASK_BATCH_SIZE)) do
    change_state(load_row('j:' .. id), 'expired', now_ms, server.call('INCR', 'seq'))
  end
  delete_old_jobs(now_ms)
end)

register_mutation('setRetention', function(retention)
  retention.nextId, retention.dueMs = 1, 0
  store_row('retention', retention)
end)

register_mutation('seedZones', function(args)
  for _, zone in ipairs(args.rows) do store_row('z:' .. zone.id, zone) end
end)

register_mutation('seedDrivers', function(args)
  for _, driver in ipairs(args.rows) do
    store_row('d:' .. driver.id, driver)
    server.call('SADD', 'byZone:' .. driver.zone, driver.id)
  end
end)

register_mutation('seedJobs', function(args)
  for _, job in ipairs(args.rows) do insert_job(job) end
end)

register_query('getJob', function(args) return server.call('GET', 'j:' .. args.jobId) end)

register_query('getDriver', function(args) return server.call('GET', 'd:' .. args.driverId) end)

register_query('listOpenJobs', function(args)
  local keys = server.call('ZRANGE', get_state_index({ zone = args.zone, state = 'open' }), 0, PAGE_SIZE - 1)
  for index, id in ipairs(keys) do keys[index] = 'j:' .. id end
  return pack_array(#keys > 0 and server.call('MGET', unpack(keys)) or {})
end)

register_query('listZones', function()
  return export_rows(0, PAGE_SIZE, function(id) return 'z:' .. id end)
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
  return cmsgpack.pack({ payer_balance, payee_balance })
end)

register_query('exportAccounts', function(args)
  local accounts = {}
  for id = args.fromId, args.toId - 1 do
    local balance = server.call('GET', 'a:' .. id)
    accounts[#accounts + 1] = balance and { id = id, balance = tonumber(balance) } or nil
  end
  return cmsgpack.pack(accounts)
end)
