openapi: 3.0.3
info:
  title: Atoll
  version: "1"
  description: >-
    The HTTP port of any node. Keys and values are bytes. In JSON, one that is not
    UTF-8 comes as key_base64 or value_base64 instead of key or value.
security: [{bearer: []}, {basic: []}, {}]

paths:
  /v1/keys:
    get:
      operationId: listKeys
      summary: Lists the keys with a prefix, in byte order.
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - {name: values, in: query, description: Adds the values. The limit is then at most 100., schema: {type: boolean}}
        - $ref: "#/components/parameters/session"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/keys/{key}:
    parameters:
      - $ref: "#/components/parameters/key"
      - $ref: "#/components/parameters/keyInQuery"
      - $ref: "#/components/parameters/session"
    get:
      operationId: getKey
      summary: Reads a key, with a page of its members if it has any, or else one member.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/cursor"
        - {name: after, in: query, description: "Follows a stream: the entries that come after an ID, or after 0, as XREAD gives them. The cursor is the next ID to ask with.", schema: {type: string}}
        - {name: detail, in: query, description: "Adds a collection's size, or a stock's shares, and lists a sorted set by score. The cursor \"last\" then gives the end of a sorted set, list or stream.", schema: {type: boolean}}
        - {name: raw, in: query, description: Gives the value's bytes alone., schema: {type: boolean}}
        - {name: peek, in: query, description: "Gives the last value known here, however old, with its age.", schema: {type: boolean}}
        - $ref: "#/components/parameters/ifMatch"
        - {name: If-None-Match, in: header, description: ETags for which the answer is 304., schema: {type: string}}
      responses:
        "200":
          description: The key.
          headers:
            ETag: {description: "The version, in quotes.", schema: {type: string}}
            Atoll-Session: {$ref: "#/components/headers/session"}
          content:
            application/json: {schema: {anyOf: [{$ref: "#/components/schemas/Entry"}, {$ref: "#/components/schemas/Member"}]}}
            application/octet-stream: {schema: {type: string, format: binary}}
        "304": {description: The key still has that version.}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putKey
      summary: Sets a key, or one of its members, to the request's body.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/ifMatch"
        - {name: If-None-Match, in: header, description: Sets the key only if it has no value., schema: {type: string, enum: ["*"]}}
        - {name: ttl, in: query, description: "Seconds until the value expires, or keep for the key's present deadline. With none, the value stays.", schema: {type: string}}
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        description: The value, stored as it is, whatever its type. At most 64 KiB.
        content:
          "*/*": {schema: {type: string, format: binary}}
      responses:
        "204": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: retimeKey
      summary: Changes when a key expires. One with no value gets 404.
      parameters:
        - {name: ttl, in: query, required: true, description: "Seconds until the value expires, or none.", schema: {type: string}}
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: incrementKey
      summary: Adds to a counter or a stream, or changes a stock or a list. What different islands add is summed when they merge.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              maxProperties: 1
              additionalProperties: false
              properties:
                increment: {type: integer, format: int64}
                take: {type: integer, description: Units to take from a stock.}
                put: {type: integer, description: Units to return to a stock.}
                stock: {type: object, additionalProperties: {type: integer}, description: Units to add to each site's share.}
                append: {type: object, minProperties: 1, additionalProperties: {type: string}, description: The fields of a new entry of a stream.}
                lpush: {type: array, minItems: 1, items: {type: string}, description: Items for the left end of a list.}
                rpush: {type: array, minItems: 1, items: {type: string}, description: Items for its right end.}
                pop: {type: string, enum: [left, right], description: The end to take an item from. An empty list gets 404.}
      responses:
        "200":
          description: Saved.
          headers:
            Atoll-Session: {$ref: "#/components/headers/session"}
          content:
            application/json:
              schema:
                oneOf:
                  - {type: object, required: [total], properties: {total: {type: integer, format: int64}}}
                  - {type: object, required: [id], properties: {id: {type: string}}}
                  - {type: object, required: [length], properties: {length: {type: integer, format: int64}}}
                  - {type: object, required: [key], properties: {key: {type: string}, value: {type: string}, value_base64: {type: string, format: byte}}}
                  - $ref: "#/components/schemas/Member"
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteKey
      summary: Deletes a key, or one of its members. One with no value gets 404.
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/member"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/conflicts:
    get:
      operationId: listConflicted
      summary: Lists the keys that have conflicts.
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/session"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/conflicts/{key}:
    parameters:
      - $ref: "#/components/parameters/key"
      - $ref: "#/components/parameters/keyInQuery"
      - $ref: "#/components/parameters/session"
    get:
      operationId: getConflicts
      summary: Lists the writes to a key that lost a merge.
      responses:
        "200":
          description: The losers, in the same order on every node.
          headers:
            Atoll-Session: {$ref: "#/components/headers/session"}
          content:
            application/json:
              schema: {type: object, required: [conflicts], properties: {conflicts: {type: array, items: {$ref: "#/components/schemas/Loser"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: restoreConflict
      summary: Makes a loser the key's value again.
      description: Without If-Match, a different value that it replaces becomes a conflict.
      parameters:
        - $ref: "#/components/parameters/version"
        - {name: If-Match, in: header, description: "An ETag that the key must still have. That value is then dropped.", schema: {type: string}}
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: dismissConflict
      summary: Removes a loser from the key's history.
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "204": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/scripts:
    post:
      operationId: runScript
      summary: Runs a Lua script as one transaction, as EVAL does.
      description: If the script itself fails, the answer is an error, but the script's earlier writes stay. The body has at most 64 KiB.
      parameters:
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [script]
              additionalProperties: false
              properties:
                script: {type: string, minLength: 1}
                keys: {type: array, items: {type: string}, description: KEYS. The script may use no other key.}
                args: {type: array, items: {type: string}, description: ARGV.}
      responses:
        "200":
          description: Saved.
          headers:
            Atoll-Session: {$ref: "#/components/headers/session"}
          content:
            application/json:
              schema:
                type: object
                required: [result]
                properties:
                  result:
                    nullable: true
                    description: 'Null, an integer, a string or a list. Bytes that are not UTF-8 come as {"base64": …}, and an error in a list as {"error": …}.'
        default: {$ref: "#/components/responses/Problem"}

  /v1/outcomes/{id}:
    post:
      operationId: settleOutcome
      summary: Settles an uncertain write. After NOT_SAVED, it can never take effect.
      parameters:
        - {name: id, in: path, required: true, description: "An Idempotency-Key, or the id of an UNCERTAIN error.", schema: {type: string}}
        - {name: since, in: query, description: "Seconds since the first attempt. NOT_SAVED needs it, and under 600.", schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/session"
      responses:
        "200":
          description: SAVED and NOT_SAVED are final.
          content:
            application/json:
              schema: {type: object, required: [outcome], properties: {outcome: {type: string, enum: [SAVED, NOT_SAVED, UNKNOWN]}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/watch:
    get:
      operationId: watch
      summary: Streams the values of a prefix, and then their changes.
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/session"
        - {name: Last-Event-ID, in: header, description: "The ID of an earlier event, which is a session token.", schema: {type: string}}
      responses:
        "200":
          description: >-
            Server-sent events. "value" has an Entry, with no value or type for a delete. "synced" follows the
            current values. "interrupted" has a Problem, and ends the stream. Each stream starts with all the values.
          content:
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/messages:
    get:
      operationId: subscribe
      summary: Streams the messages of the channels that match a pattern.
      parameters:
        - {name: pattern, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: >-
            Server-sent events. "synced" says that the subscription is in force. "message" has an Entry,
            whose key is the channel. "interrupted" has a Problem, and ends the stream.
          content:
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: publish
      summary: Sends a message to a channel's subscribers in this island, at most once.
      parameters:
        - {name: channel, in: query, required: true, schema: {type: string}}
      requestBody:
        content:
          "*/*": {schema: {type: string, format: binary}}
      responses:
        "200":
          description: How many subscriptions it is sent to.
          content:
            application/json: {schema: {type: object, properties: {receivers: {type: integer}}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Says what this node knows of its mesh.
      responses:
        "200":
          description: The status.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Gives this node's rates and waits for the last 10 minutes, in spans of 2 s.
      responses:
        "200":
          description: The spans, oldest first.
          content:
            application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Traffic"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: Gives this file.
      responses:
        "200": {description: The file., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Gives metrics for Prometheus.
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      summary: Says that the process is up.
      security: []
      responses:
        "200": {description: It is., content: {text/plain: {}}}

  /readyz:
    get:
      operationId: getReadiness
      summary: Says whether the node serves reads.
      security: []
      responses:
        "200": {description: It does., content: {text/plain: {}}}
        "503": {description: "It does not, and why.", content: {text/plain: {}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The default user's password.}
    basic: {type: http, scheme: basic, description: "A user's name and password. Any other name stands for the default user."}

  parameters:
    key: {name: key, in: path, required: true, description: "Percent-encoded bytes, at most 1 KiB. Slashes need no encoding.", schema: {type: string}}
    keyInQuery: {name: key, in: query, description: "The key, if the path leaves it empty.", allowEmptyValue: true, schema: {type: string}}
    type: {name: type, in: query, description: "The key's, for a request on one member.", schema: {type: string, enum: [hash, set, zset, list, stream]}}
    member: {name: member, in: query, description: "A field or member. It needs type, and takes no other parameter or condition.", allowEmptyValue: true, schema: {type: string}}
    prefix: {name: prefix, in: query, description: "Plain bytes, not a pattern.", allowEmptyValue: true, schema: {type: string}}
    cursor: {name: cursor, in: query, description: From the page before. It works on any node., allowEmptyValue: true, schema: {type: string}}
    limit: {name: limit, in: query, description: The most keys in the page., schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    version: {name: version, in: query, required: true, description: The loser's version., schema: {type: string}}
    session: {name: Atoll-Session, in: header, description: "A token from an earlier answer, of any node.", schema: {type: string}}
    ifMatch: {name: If-Match, in: header, description: "An ETag that the key must still have, or * for any value.", schema: {type: string}}
    idempotencyKey:
      {name: Idempotency-Key, in: header, description: "A repeat with the same ID gets the first answer, and changes nothing.", schema: {type: string}}

  headers:
    session: {description: A token for all that the request saw or saved., schema: {type: string}}

  responses:
    Saved:
      description: Saved.
      headers:
        Atoll-Session: {$ref: "#/components/headers/session"}
    Page:
      description: A page. It may be short or empty before the last.
      headers:
        Atoll-Session: {$ref: "#/components/headers/session"}
      content:
        application/json:
          schema:
            type: object
            required: [keys]
            properties:
              keys: {type: array, items: {$ref: "#/components/schemas/Entry"}}
              cursor: {type: string, description: For the next page. Absent on the last.}
    Problem:
      description: >-
        400 or 413 ERR, 401 NOAUTH, 403 FORBIDDEN or NOPERM, 404 NOT_FOUND, 409 NOSTOCK or NOSHARE, 412 CONDITION_FAILED, and 503 TRYAGAIN, STALE
        or UNAVAILABLE have changed nothing. After 504 UNCERTAIN the write takes effect once or not at all.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Problem"}}

  schemas:
    Problem:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [ERR, NOAUTH, FORBIDDEN, NOPERM, NOT_FOUND, NOSTOCK, NOSHARE, CONDITION_FAILED, TRYAGAIN, STALE, UNAVAILABLE, UNCERTAIN]}
        message: {type: string}
        id: {type: string, description: "Of an uncertain write, for /v1/outcomes."}
        version: {type: string, description: "Of a deleted key that was read, for If-Match."}
    Entry:
      type: object
      description: With neither value nor value_base64, the key has no value or none was asked for.
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
        version: {type: string, description: Sorts in the order in which the key may move.}
        expires_at: {type: string, format: date-time, description: "When the value expires, by the node's wall clock. Absent if it has no deadline."}
        conflicts: {type: integer, description: How many values lost a merge. Absent if no node in reach has the history.}
        age_ms: {type: integer, description: Of a peeked value. Absent if the node does not know it.}
        size: {type: integer, description: "Of a collection, with detail or peek."}
        shares: {type: object, additionalProperties: {type: integer}, description: "Each site's units of a stock, with detail."}
        type: {type: string, enum: [hash, set, zset, list, stream], description: Such a key has members in the place of a value.}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}, description: A page of them. They may be newer than the version.}
        cursor: {type: string, description: For the next page of members. Absent on the last.}
    Member:
      type: object
      description: The value is a field's, or a score. A member of a set has none. An item of a list has its index for a name. An entry of a stream has its ID for a name, and fields.
      required: [type]
      properties:
        position: {type: array, items: {type: number}, description: "With detail: the longitude and latitude that a score stands for, if it is from GEOADD."}
        fields:
          type: array
          items:
            type: object
            properties: {member: {type: string}, member_base64: {type: string, format: byte}, value: {type: string}, value_base64: {type: string, format: byte}}
        type: {type: string}
        member: {type: string}
        member_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
    Loser:
      type: object
      description: With neither value nor value_base64, it was a delete.
      required: [version, time, node]
      properties:
        value: {type: string}
        value_base64: {type: string, format: byte}
        version: {type: string}
        time: {type: string, format: date-time}
        node: {type: string, description: Where it was written.}
        type: {type: string, description: Present if the write was to one member.}
        member: {type: string}
        member_base64: {type: string, format: byte}
    Status:
      type: object
      properties:
        time: {type: string, format: date-time}
        started: {type: string, format: date-time}
        version: {type: string}
        node: {type: string}
        site: {type: string}
        role: {type: string, enum: [keeper, cache]}
        serving: {type: boolean, description: It answers reads now.}
        host: {type: string, description: "Empty while no epoch is confirmed, like standby and epoch."}
        standby: {type: string}
        epoch: {type: string}
        partial: {type: boolean, description: The island has no keeper.}
        behind_s: {type: integer, description: "The age of this node's data, if it was behind when a split began. Otherwise 0, or -1 if the age is unknown."}
        unmirrored: {type: boolean, description: "The host or its standby lacks a whole copy, or something that this node holds."}
        unshared_writes: {type: integer, description: "Writes that this node saved alone, and that no other is known to have."}
        store_full: {type: string, description: "Why writes that would grow the store are refused. Absent if they are not."}
        store_room: {type: integer, description: "About how many bytes the store may still grow by."}
        merge_waits: {type: string, description: "Why this node has no room to take in a merge. Absent if it has."}
        merging: {type: boolean, description: "Another island has joined this one, and this node cannot yet show all of its writes. A cache goes by its keeper's last answer."}
        route: {type: array, items: {type: string}, description: The hops from this node to the host.}
        members: {type: integer, description: How many nodes are reachable.}
        unaccounted: {type: array, items: {type: string}, description: "Forgotten nodes, and those on a new folder, whose old folder has not been written off."}
        level:
          type: object
          description: The mesh's feature level, and what keeps it from rising.
          properties:
            mesh: {type: integer}
            reads: {type: integer, description: The highest level that this node's release has.}
            bound: {type: integer, description: What a release must read to open this node's folder.}
            older: {type: array, items: {type: string}, description: Nodes that are not known to read all that this one does.}
            unbound: {type: array, items: {type: string}, description: "Once there are none of those, the nodes that have yet to confirm the rise."}
        warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}, description: Gravest first.}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}, description: "All ever met and not forgotten, best rank first."}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}, description: The main link of each pair of sites.}
        neighbours: {type: array, items: {$ref: "#/components/schemas/Link"}, description: This node's own links.}
        write_time:
          type: array
          description: The parts of the time of a write through this node, from here to the standby. Empty with no host.
          items: {$ref: "#/components/schemas/Delay"}
        merges: {type: array, items: {$ref: "#/components/schemas/Merge"}}
        last_merge:
          type: object
          nullable: true
          description: The island's latest merge. Null if there has been none since this node started.
          properties:
            began: {type: string, format: date-time}
            ended: {type: string, format: date-time, nullable: true, description: Null while it runs.}
            percent: {type: integer, description: "It only rises, and is 100 once every keeper in reach has everything."}
            cut_short: {type: boolean, description: Nodes left before it was done.}
            waiting: {type: array, items: {type: string}, description: The keepers that are still catching up.}
        host_changes: {type: array, items: {$ref: "#/components/schemas/HostChange"}, description: "The last 16, oldest first."}
        store:
          type: object
          nullable: true
          description: Null on a cache.
          properties: {keys: {type: integer}, tombstones: {type: integer}, bytes: {type: integer}}
        traffic: {$ref: "#/components/schemas/Traffic"}
        totals:
          type: object
          description: Since the node started.
          properties: {host_changes: {type: integer}, host_reads: {type: integer}}
    Delay:
      type: object
      properties:
        kind: {type: string, enum: [waiting, link, link_queue, processor, sync, other_site]}
        node: {type: string, description: "For a link, the end at which the write enters it."}
        what: {type: string, description: The same in words.}
        ms: {type: number}
    Warning:
      type: object
      properties:
        code: {type: string, enum: [alone, unshared_writes, no_host, no_keeper, stale, store_full, merge_waits, outgrown, cannot_link, one_copy, sites_unreachable, left_behind, held_off, nodes_unreachable, uncorrected, disk_failed, sites_behind, slow_disk, slow_processor, link_full, writes_queue, slow_nodes, wrong_clock, commands_failing, lossy_link, thin_path, dead_path, merging, far_host, level_held, unmirrored]}
        severity: {type: string, enum: [critical, warning, info]}
        message: {type: string}
        advice: {type: string}
    Site:
      type: object
      properties:
        name: {type: string}
        nodes: {type: integer}
        reachable: {type: integer}
        keepers: {type: integer, description: Reachable ones.}
        unreachable_since:
          {type: string, format: date-time, nullable: true, description: "Null if a node is reachable, or if none has been since this node started."}
        behind: {type: integer, description: How many of its nodes are behind.}
    Node:
      type: object
      properties:
        id: {type: string}
        site: {type: string}
        ram_gib: {type: number}
        reachable: {type: boolean}
        unreachable_since: {type: string, format: date-time, description: "Absent if it is reachable, or has not been since this node started."}
        role: {type: string, enum: [keeper, cache]}
        standing: {type: string, enum: [ready, lapsed, joined, member, empty]}
        disk_failed: {type: boolean}
        slow: {type: boolean, description: "It is, or has lately been, much slower than its neighbours."}
        behind: {type: boolean, description: "Its copy, or for a cache its keeper's, is too old for a read."}
        sync_ms: {type: number, description: "How long its disk takes for a sync. Absent unless a survey asked it, and it has written lately."}
        clock_error_s: {type: integer, description: "How far its wall clock is ahead of the mesh clock. Absent if they are within a minute."}
    Link:
      type: object
      properties:
        from: {type: string, description: The node that measures it.}
        to: {type: string}
        from_site: {type: string}
        to_site: {type: string}
        in_use: {type: boolean, description: It is on the way between the host and some node.}
        rtt_ms: {type: number}
        queue_ms: {type: number, description: "What queues add to the least round trip, at the sender and on the way."}
        path: {type: string, description: The address in use at the far end. Empty until it is reported.}
        loss: {type: number, nullable: true, description: The share of packets lost lately. Null until it is reported.}
    Merge:
      type: object
      properties:
        node: {type: string}
        site: {type: string}
        records: {type: integer, description: The writes that the backlog stands for.}
        chunks: {type: integer, description: 0 while the sender is packing them.}
        chunks_done: {type: integer}
    HostChange:
      type: object
      properties:
        time: {type: string, format: date-time}
        from: {type: string, description: Empty for the first host since this node started.}
        to: {type: string}
        epoch: {type: string}
        why: {type: string}
    Traffic:
      type: object
      description: What this node's own apps did in a span that ended at time.
      properties:
        time: {type: string, format: date-time}
        reads: {$ref: "#/components/schemas/Rates"}
        writes: {$ref: "#/components/schemas/Rates"}
    Rates:
      type: object
      properties:
        per_s: {type: number}
        failed_per_s: {type: number, description: "The part that got STALE, TRYAGAIN or UNCERTAIN."}
        wait_p50_ms: {type: number, nullable: true}
        wait_p99_ms: {type: number, nullable: true}
