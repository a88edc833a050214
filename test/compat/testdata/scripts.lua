-- Each line is a script, which must get Valkey's reply. It has three new keys, and the arguments "7" and "x y".

return {1, 2.9, -2.9, 'a', true, false, {}, {{1}}, nil, 5}
return {ok='fine'}
return {err='MINE bad'}
return {1, {err='inner'}, {ok='a\r\nb'}}
return {{double=3.25}, {map={a=1}}, {set={a=true}}}
return redis.error_reply('oops')
return redis.error_reply('-MY own')
return {redis.status_reply('S'), redis.error_reply(), redis.status_reply(1)}
return {redis.sha1hex(''), server.sha1hex('abc'), redis.replicate_commands(), redis.LOG_WARNING, _VERSION}
return {#KEYS, #ARGV, ARGV[1] + 1, ARGV[2], type(ARGV[3]), _G.ARGV[1]}
return nosuch
x = 1
string.rep = nil
rawset(_G, 'x', 1)
setmetatable(_G, {})
error('mine')
error('bare', 0)
error({err='CODE text'})
error({})
assert(false, 'why')
return {assert(1, 2)}
return {pcall(error, 'x', 0)}
return {pcall(function() error('x') end)}
return {xpcall(function() error('x') end, function(e) return e .. '!' end)}
local n = 0 local function f() n = n + 1 end pcall(error) f() return n
return 1 < 'a'
return {} < {}
return {} .. 'a'
return 1 + {}
return #5
return redis.call('nosuch')
return redis.call('get')
return redis.call()
return redis.call('get', {})
return redis.pcall('set', KEYS[1], 1, 'what')
redis.call('set', KEYS[1], 'a') return redis.call('incr', KEYS[1])
redis.call('set', KEYS[1], 'a') return {redis.pcall('hget', KEYS[1], 'f').err, pcall(redis.call, 'incr', KEYS[1])}
return {redis.call('set', KEYS[1], 1).ok, redis.call('get', KEYS[2]) == false, redis.call('ping'), #redis.call('time')}
local r = {} for i, n in ipairs{0.1, 1/3, 1e15, 2^53, -0.5, 1e100, 1736366400123.5, 1e-5, 1e-7, 100000, 1/0} do r[i] = redis.call('echo', n) end return r
redis.call('set', KEYS[1], 1, 'px', 5000) return {redis.call('pttl', KEYS[1]), redis.call('pexpire', KEYS[1], -1), redis.call('exists', KEYS[1])}
local at = redis.call('time')[1] + 100 redis.call('set', KEYS[1], 1, 'exat', at) return redis.call('expiretime', KEYS[1]) - at
redis.call('hset', KEYS[1], 'a', 1) redis.call('zadd', KEYS[2], 1.5, 'm') redis.call('sadd', KEYS[3], 's') redis.setresp(3) return {redis.call('hgetall', KEYS[1]), redis.call('zscore', KEYS[2], 'm'), redis.call('smembers', KEYS[3]), redis.call('hget', KEYS[1], 'b') == nil, false}
for i = 1, 20 do redis.call('zadd', KEYS[1], i, 'm' .. i) end return {redis.call('zremrangebyscore', KEYS[1], 0, 15), redis.call('zcard', KEYS[1]), redis.call('zscan', KEYS[1], 0)}
local v = ('x'):rep(60000) redis.call('mset', KEYS[1], v, KEYS[2], v, KEYS[3], v) return #table.concat(redis.call('mget', unpack(KEYS)))
return {tostring(1e15), tostring(1e14), tostring(0.1), tostring(1/3), tostring(-1/0), 2^53 .. '', 1e-5 .. '', 10 / 2 .. '', 1736366400123 .. '', tostring(nil), tostring(true)}
return {tonumber('0x1F'), tonumber(' 12 '), tonumber('1e3'), tonumber('010'), tonumber('z', 36), tonumber('') == nil, tonumber('1_0') == nil, tonumber('1a') == nil, tonumber(false) == nil}
return {-7 % 3, 7 % -3, 2 ^ 10, -2 ^ 2, '3' * '4', 1 .. 2, not nil, nil == false, 1 and 2, false or 3, 'a' < 'b', 2 >= 2, 2 > 2, 1 ~= 1}
local a, b, c = (function() return 1, 2, 3 end)() a, b = b, a return {a, b, c, (unpack{4, 5}), unpack{6, 7}}
local function f(...) return select('#', ...), select(2, ...) end return {select(-1, 1, 2), f(1, 2, 3)}
local fs = {} for i = 1, 3 do fs[i] = function() i = i + 1 return i end end return {fs[1](), fs[1](), fs[3]()}
local function fib(n) if n < 2 then return n elseif n == 2 then return 1 else return fib(n - 1) + fib(n - 2) end end return fib(15)
local f = 1 local f = function() return f end return f()
local n = 0 repeat local d = n > 2 n = n + 1 until d while true do n = n * 2 if n > 50 then break end end for i = 10, 1, -3 do n = n + i end return n
local t = {1, 2, 3, a = 4, [10] = 5} local sum = 0 for k, v in pairs(t) do sum = sum + v t[k] = nil end return {sum, next(t) == nil}
local t = {} t[3] = 3 t[2] = 2 t[1] = 1 for i = 1, 20 do t['k' .. i] = i end return {#t, t.k20, table.maxn(t), table.getn(t), #{1, nil, 3}}
local t = {1, 2, 3} table.insert(t, 4) table.insert(t, 1, 0) return {table.remove(t, 2), table.remove(t), table.concat(t, '-'), table.concat(t, '', 2, 3)}
local t, u = {3, 1, 2}, {'b', 'a'} table.sort(t, function(a, b) return a > b end) table.sort(u) return {t, u}
local C = {} C.__index = C function C.new(n) return setmetatable({n = n}, C) end function C:get() return self.n end C.__add = function(a, b) return C.new(a.n + b.n) end C.__lt = function(a, b) return a.n < b.n end C.__eq = function() return true end C.__call = function(s, x) return x end C.__tostring = function() return 'C' end local a = C.new(1) return {(a + a):get(), a <= a, a == C.new(2), a(9), tostring(a), getmetatable(a) == C}
local t = setmetatable({}, {__index = function(_, k) return k end, __newindex = function(t, k, v) rawset(t, k, v * 2) end}) t.a = 2 return {t.a, t.b, rawget(t, 'b') == nil}
return {('Hello'):upper(), ('É'):lower(), ('abc'):reverse(), ('ab'):rep(2), ('abcde'):sub(2, -2), ('abc'):sub(-9, 9), ('abc'):sub(3, 1), string.char(65, 255), string.len(12), ('abc'):byte(1, -1)}
return string.format('%d %5d|%-5s|%05.1f %x %X %o %e %g %g %.3s %c %% %q %.17g %.0f %+i', 3.9, 42, 'é', 2.55, 255, 255, 8, 1234.5, 1e20, 0.1, 'abcdef', 65, 'a"\n\0', 0.1, 1736366400123, 4)
return string.format('%d', 'x')
return {{('a.b'):find('.', 1, true)}, {('hello'):find('l+')}, {('hello'):find('(h)(.)')}, {('abc'):find('', 10)}, {('abc'):find('b', -1)}, {('abc'):match('()b()')}}
return {{('k = v'):match('^(%w+)%s*=%s*(%w+)$')}, ('  a b '):match('^%s*(.-)%s*$'), ('f(a(b))c'):match('%b()'), ('THE (q) x'):match('%f[%l]%a+'), ('abab'):match('(ab)%1'), ('a]-b'):match('[]%-]+'), ('abc1'):match('[^a-c]'), ('ab'):match('a?c?b')}
local r = {} for k, v in ('a=1, b=2'):gmatch('(%w+)=(%w+)') do r[#r + 1] = k .. v end for w in ('a,,b'):gmatch('[^,]*') do r[#r + 1] = w end return r
return {{('abc'):gsub('', '-')}, {('abc'):gsub('%w', '%0%0', 2)}, {('ab'):gsub('(a)(b)', '%2%1%%')}, {('ab'):gsub('.', {a = 1})}, {('ab'):gsub('.', string.upper)}, {('aaa'):gsub('^a', 'b')}, {('ab c'):gsub('%w*', 'x')}, {('a'):gsub('a', '%1')}}
return ('a'):match('[a')
return {math.floor(-1.5), math.ceil(1.2), math.max(1, 5, 3), math.min('2', 4), math.abs(-3), math.fmod(-7, 3), math.sqrt(16), math.pow(2, 5), tostring(math.huge), math.random(3, 3), math.modf(3.5)}
return {bit.band(12, 10), bit.bor(1, 2, 4), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-16, 2), bit.tohex(255), bit.tohex(255, -2), bit.tobit(2^32 + 1), bit.ror(1, 1), bit.bswap(1)}
return {cjson.encode({1, 'a/"\n\1é', true, {}, {a = {1.5}}, cjson.null}), cjson.encode({[3] = 1}), cjson.encode(1736366400123), cjson.encode({[1.5] = 1})}
local v = cjson.decode('{"a": [1, 2.5e1, null, false], "b\\u00e9": "é\255\\n\\ud83d\\ude00"}') return {v.a[2], #v.a, v.a[3] == cjson.null, type(cjson.null), v['bé'], (pcall(cjson.decode, '{')), (pcall(cjson.decode, '1 2'))}
return cjson.encode({[100] = 1})
local t = {} t[1] = t return cjson.encode(t)
for i = 1, 2000 do redis.call('incr', KEYS[1]) end return redis.call('get', KEYS[1])
local n = 0 for i = 1, 50000 do n = n + i end return n
return {tostring(math.max(1, 0/0)), tostring(math.min(1, 0/0)), tostring(select(2, math.modf(1/0))), tostring(select(2, math.modf(-1/0)))}
return {tostring(tonumber('-ff', 16)), tostring(tonumber('+11', 2)), tostring(tonumber('-', 16)), tostring(tonumber('-+1', 2))}
