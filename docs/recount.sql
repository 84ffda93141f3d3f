-- Recounts a valid trial without lossmeter. Run it in the trial's recording directory:
--   sha256sum --check SHA256SUMS && duckdb < /path/to/recount.sql
-- Of the absent writes, log_only are in the log and the acknowledged others are lost.
-- The loss bounds are the sums of the columns lost and upper_bound.
WITH outcomes AS (
  SELECT * FROM read_csv('outcomes.csv', types = ['INTEGER', 'BIGINT', 'BIGINT', 'VARCHAR', 'VARCHAR'])
),
ranges AS (
  SELECT client_id, first_sequence, last_sequence, 0 AS in_state, 0 AS in_log FROM outcomes
  UNION ALL
  SELECT *, 1, 0 FROM read_csv('state.csv', types = ['INTEGER', 'BIGINT', 'BIGINT'])
  UNION ALL
  SELECT *, 0, 1 FROM read_csv('log.csv', types = ['INTEGER', 'BIGINT', 'BIGINT'])
),
boundaries AS (
  SELECT client_id, first_sequence AS boundary, in_state, in_log FROM ranges
  UNION ALL
  SELECT client_id, last_sequence + 1, -in_state, -in_log FROM ranges
),
-- The writes from one boundary to the next share their outcome and their presence.
segments AS (
  SELECT client_id,
         boundary,
         lead(boundary) OVER ascending - boundary AS writes,
         sum(sum(in_state)) OVER ascending > 0 AS is_present,
         sum(sum(in_log)) OVER ascending > 0 AS is_logged
  FROM boundaries
  GROUP BY client_id, boundary
  WINDOW ascending AS (PARTITION BY client_id ORDER BY boundary)
)
SELECT outcome,
       sum(writes) AS issued,
       sum(if(is_present, writes, 0)) AS present,
       issued - present AS absent,
       sum(if(is_logged AND NOT is_present, writes, 0)) AS log_only,
       if(outcome = 'acknowledged', absent - log_only, 0) AS lost,
       if(outcome IN ('acknowledged', 'uncovered'), absent, 0) AS upper_bound
FROM segments s
ASOF JOIN outcomes o ON s.client_id = o.client_id AND s.boundary >= o.first_sequence
WHERE s.boundary <= o.last_sequence
GROUP BY outcome
ORDER BY outcome;
