-- Recounts a valid trial without lossmeter. Run it in the trial's recording directory:
--   sha256sum --check SHA256SUMS && duckdb < /path/to/recount.sql
-- Of the absent writes, log_only are in the log and the acknowledged others are lost.
-- The loss bounds are the sums of the columns lost and upper_bound.
WITH outcomes AS (
  SELECT * FROM read_csv('outcomes.csv', types = ['INTEGER', 'BIGINT', 'BIGINT', 'VARCHAR', 'VARCHAR'])
),
-- A large recording has markers-and-reads.csv.gz instead of markers.csv and reads.csv.
marker_lines AS (
  SELECT * FROM read_csv('markers*.csv*', all_varchar = true, header = true, delim = ',')
  UNION ALL BY NAME
  SELECT * FROM (VALUES ('', '', '', '', '', '', '', '', '', ''))
    AS both_headers (client_id, step, before, after, line, name, source, client_deltas, start_deltas, end_offsets)
  WHERE false
),
packed_deltas AS (
  SELECT *, sum(client_delta) OVER (PARTITION BY line ORDER BY position)::INTEGER AS client_id
  FROM (SELECT line::INTEGER AS line, name, source,
               generate_subscripts(string_split(client_deltas, ' '), 1) AS position,
               unnest(string_split(client_deltas, ' '))::BIGINT AS client_delta,
               unnest(string_split(start_deltas, ' '))::BIGINT AS start_delta,
               unnest(string_split(end_offsets, ' '))::BIGINT AS end_offset
        FROM marker_lines WHERE client_deltas <> '')
),
packed_ranges AS (
  SELECT name, source, client_id, range_end - end_offset AS range_start, range_end
  FROM (SELECT *, sum(start_delta + end_offset) OVER ascending::BIGINT AS range_end FROM packed_deltas
        WINDOW ascending AS (PARTITION BY source, client_id ORDER BY line, position))
),
markers AS (
  SELECT client_id::INTEGER AS client_id, step, before::BIGINT AS before FROM marker_lines WHERE step IS NOT NULL
  UNION ALL
  SELECT client_id, name, range_start FROM packed_ranges WHERE source = 'marker'
),
trial AS (
  SELECT content, (content ->> '$.settings.load.clients')::INTEGER
                  + coalesce((content ->> '$.settings.load.application_clients')::INTEGER, 0) AS slots
  FROM read_text('trial.json')
),
clients AS (
  SELECT client_id, client_id % (SELECT slots FROM trial) AS slot, max(last_sequence) AS last_sequence
  FROM outcomes GROUP BY client_id
),
-- The reads under load. A trial with one round has none, and no reads.csv.
reads AS (
  SELECT entry ->> 'name' AS name, entry ->> 'since' AS since
  FROM (SELECT unnest(json_extract(content, '$.observations.rounds[*].read')
                   || json_extract(content, '$.observations.rounds[*].intermediate_reads[*]')) AS entry FROM trial)
),
read_rows AS (
  SELECT * FROM packed_ranges WHERE source <> 'marker'
  UNION ALL
  SELECT field[1], field[2], field[3]::INTEGER, field[4]::BIGINT, field[5]::BIGINT
  FROM (SELECT string_split(unnest(string_split(content, chr(10))), ',') AS field FROM read_text('reads*.csv'))
  WHERE field[2] IN ('state', 'log', 'missing')
),
-- A cut is a client's last write before a read. A client whose successor has the marker had died by then.
cuts AS (
  SELECT name, c.client_id,
         coalesce(max(m.before) FILTER (m.client_id = c.client_id), max(c.last_sequence)) AS cut
  FROM reads JOIN markers m ON m.step = name
  JOIN clients c ON c.slot = m.client_id % (SELECT slots FROM trial) AND c.client_id <= m.client_id
  GROUP BY ALL
),
-- What each read is compared with, and what it returned. The final read has an empty name.
ranges (name, source, client_id, first_sequence, last_sequence) AS (
  SELECT '', 'compared', client_id, 1, last_sequence FROM clients
  UNION ALL
  SELECT '', 'state', * FROM read_csv('state.csv', types = ['INTEGER', 'BIGINT', 'BIGINT'])
  UNION ALL
  SELECT '', 'log', * FROM read_csv('log.csv', types = ['INTEGER', 'BIGINT', 'BIGINT'])
  UNION ALL
  SELECT r.name, 'compared', c.client_id, coalesce(previous.cut, 0) + 1, c.cut
  FROM reads r JOIN cuts c ON c.name = r.name
  LEFT JOIN cuts previous ON previous.name = r.since AND previous.client_id = c.client_id
  UNION ALL
  -- A read lists the rows of earlier rounds only if they are missing.
  SELECT name, if(source = 'missing', 'compared', source), client_id, range_start, range_end FROM read_rows
),
read_segments AS (
  SELECT name, client_id, boundary,
         lead(boundary) OVER ascending AS next_boundary,
         sum(sum(if(source = 'compared', delta, 0))) OVER ascending > 0 AS is_compared,
         sum(sum(if(source = 'state', delta, 0))) OVER ascending > 0 AS in_state,
         sum(sum(if(source = 'log', delta, 0))) OVER ascending > 0 AS in_log
  FROM (SELECT *, unnest([first_sequence, last_sequence + 1]) AS boundary, unnest([1, -1]) AS delta FROM ranges)
  GROUP BY name, client_id, boundary
  WINDOW ascending AS (PARTITION BY name, client_id ORDER BY boundary)
),
boundaries AS (
  SELECT client_id, unnest([boundary, next_boundary]) AS boundary, unnest([1, -1]) AS delta, name, in_log
  FROM read_segments WHERE is_compared AND NOT in_state
  UNION ALL
  SELECT client_id, unnest([first_sequence, last_sequence + 1]), 0, '', false FROM outcomes
),
-- The writes from one boundary to the next share their outcome, and the reads that lack them.
segments AS (
  SELECT client_id, boundary,
         lead(boundary) OVER ascending - boundary AS writes,
         sum(sum(delta)) OVER ascending > 0 AS ever_absent,
         sum(sum(if(in_log, 0, delta))) OVER ascending > 0 AS ever_missing,
         sum(sum(if(name = '', delta, 0))) OVER ascending > 0 AS finally_absent,
         sum(sum(if(name = '' AND NOT in_log, delta, 0))) OVER ascending > 0 AS finally_missing
  FROM boundaries
  GROUP BY client_id, boundary
  WINDOW ascending AS (PARTITION BY client_id ORDER BY boundary)
),
-- A write that may have been acknowledged must be in every read. The final read decides the others.
classes AS (
  SELECT outcome, writes,
         outcome IN ('acknowledged', 'uncovered') AS is_promised,
         if(is_promised, ever_absent, finally_absent) AS is_absent,
         if(is_promised, ever_missing, finally_missing) AS is_missing
  FROM segments s
  ASOF JOIN outcomes o ON s.client_id = o.client_id AND s.boundary >= o.first_sequence
  WHERE s.boundary <= o.last_sequence
)
SELECT outcome,
       sum(writes) AS issued,
       sum(if(is_absent, 0, writes)) AS present,
       issued - present AS absent,
       sum(if(is_absent AND NOT is_missing, writes, 0)) AS log_only,
       if(outcome = 'acknowledged', absent - log_only, 0) AS lost,
       sum(if(is_absent AND is_promised, writes, 0)) AS upper_bound
FROM classes
GROUP BY outcome
ORDER BY outcome;
