# Alert rules for Quillway nodes. Times are in units of the genesis's intervals where they depend on them.
# Each rule has a test in alerts_test.yml.
groups:
  - name: quillway
    rules:
      # By Little's law: those that wait, over the rate at which they are confirmed.
      - record: quillway:confirmation_wait_seconds:mean5m
        expr: |
          (avg_over_time(quillway_outbox_transfers[5m]) - avg_over_time(quillway_outbox_stranded_transfers[5m]))
          / ignoring (fate) (rate(quillway_outbox_left_total{fate="confirmed"}[5m]) > 1)

      - alert: QuillwayNodeDown
        expr: up{job="quillway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node does not answer. Read its log.

      - alert: QuillwayBlocksStopped
        expr: quillway_tip_age_seconds > 10 + 5 * quillway_block_interval_seconds
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No block is being signed here. Run quillway doctor.

      - alert: QuillwayNotCaughtUp
        expr: quillway_caught_up == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The node neither votes nor answers. Run quillway doctor.

      - alert: QuillwayCutOff
        expr: quillway_cut_off == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The gateway cannot reach the chain, and sends wallets elsewhere. Run quillway doctor.

      - alert: QuillwayVotesLost
        expr: quillway_votes_lost == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The signer lost its vote journal, and waits for a block that is signed without it.

      - alert: QuillwayAlarm
        expr: quillway_alarm{kind!="history_gap"} == 1
        labels: { severity: page }
        annotations:
          summary: The alarm {{ $labels.kind }} is raised. Read the log, and docs/operate/alarms.md.

      - alert: QuillwayHistoryGap
        expr: quillway_alarm{kind="history_gap"} == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The node has lacked old transfers for ten minutes. Replace no other disk, and read docs/operate/alarms.md.

      - alert: QuillwayQuorumThin
        expr: quillway_quorum_margin_ratio < 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Losing another tenth of the weight would stop the chain. Restart no signer; run quillway doctor.

      - alert: QuillwaySignerAbsent
        expr: max by (signer) (quillway_signer_voting) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: None of our nodes sees {{ $labels.signer }} vote. Tell its operator.

      - alert: QuillwayHandOffsFrequent
        expr: sum without (cause) (increase(quillway_turns_total{cause!~"elected|switched|passed_over"}[10m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: Producers keep failing. The log gives the cause of each hand-off.

      - alert: QuillwayProducerMisbehaved
        expr: increase(quillway_turns_total{cause=~"invalid|equivocated|censored"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A producer was passed over with the cause {{ $labels.cause }}.

      - alert: QuillwayNewEvidence
        expr: delta(quillway_evidence[1h]) > 0 or delta(quillway_rivals[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Somebody signed two statements that conflict. See /v1/evidence on a gateway.

      - alert: QuillwayBaseUnreachable
        expr: quillway_base_source_up == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The node cannot follow the base chain. Check its base node.

      - alert: QuillwayBaseStalled
        expr: quillway_base_tip_age_seconds > 10 * quillway_base_interval_seconds
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: No base block has come for ten intervals, so nothing becomes final.

      - alert: QuillwayAnchorsLagging
        expr: quillway_anchor_lag_seconds - quillway_base_tip_age_seconds > 6 * quillway_base_interval_seconds
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Base blocks come without anchors. Check the producers' funds and base nodes.

      # That is three blocks of 2 s. With quick blocks, votes that cross the world take longer than three blocks.
      - alert: QuillwayTransfersWaiting
        expr: quillway:confirmation_wait_seconds:mean5m > 1.5 + 2.25 * quillway_block_interval_seconds
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Transfers wait several blocks at this gateway. Look at the depth of the pool.

      - alert: QuillwayBacklog
        expr: quillway_backlog_seconds > 0 and quillway_tip_age_seconds < 5 + 2 * quillway_block_interval_seconds
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Blocks flow, but wallets wait. Run quillway doctor.

      - alert: QuillwayOverloaded
        expr: rate(quillway_gateway_refused_transfers_total{code="overloaded"}[5m]) > 1 or rate(quillway_gateway_shed_requests_total[5m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The gateway turns clients away.

      - alert: QuillwayClientsGiveWay
        expr: rate(quillway_gateway_turned_away_total{reason=~"memory|connections"}[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The gateway is full, and its largest clients give way. If they are honest, raise its limits or add a gateway.

      - alert: QuillwayAbused
        expr: >
          rate(quillway_gateway_turned_away_total{reason=~"too_large|too_slow|malformed|handshake"}[5m]) > 10
          or rate(quillway_gateway_refused_transfers_total{code!="overloaded"}[5m]) > 100
          or sum without (route) (rate(quillway_gateway_request_seconds_count{status=~"400|413|503"}[5m])) > 100
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The gateway refuses much of what it is sent. It is under attack, or a client or a proxy is broken.

      - alert: QuillwayHandlerPanicked
        expr: increase(quillway_gateway_turned_away_total{reason="panic"}[30m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A request met a bug. The gateway's log has its stack.

      - alert: QuillwayCoinsRunningOut
        expr: predict_linear(quillway_bitcoin_satoshis[6h], 7 * 86400) < 0 or quillway_bitcoin_satoshis < 1000000
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: A producer's bitcoins will be spent within a week, or are under 0.01. Pay it another coin.

      - alert: QuillwayDiskFilling
        expr: quillway_disk_days_left < 7
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Blocks cannot be dropped, and the disk will be full within a week. quillway doctor says why, and when.

      - alert: QuillwayDiskSlow
        expr: quillway_disk_delay_seconds > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The disk keeps the node waiting. Check whether its volume is throttled or failing.

      - alert: QuillwayDiskDamaged
        expr: quillway_chain_damaged_records > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Damaged blocks have not been replaced. Check the disk, and that some peer keeps all blocks.

      - alert: QuillwayCertificateExpiring
        expr: quillway_tls_certificate_left_seconds < clamp_max(quillway_tls_certificate_life_seconds / 4, 14 * 86400)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The gateway's TLS certificate is about to expire. Renew it.

      - alert: QuillwayFilesRunningOut
        expr: process_open_fds{job="quillway"} > 0.9 * process_max_fds
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The node has nearly all the files and sockets open that it may. Raise its limit.

      - alert: QuillwayLogDropped
        expr: increase(quillway_log_dropped_lines_total[30m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The node drops lines of its log. Check the log's collector.

      - alert: QuillwayWebhooksLate
        expr: quillway_notify_ready == 0 or up{job="quillway-notify"} == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Webhooks are late, or the notifier is down. Its /readyz says why.
