# Run with: promtool test rules alerts_test.yml
# A series has one value a minute. Each alert is first quiet through something harmless, and then fires.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: NodeDown is quiet through a quick restart
    interval: 1m
    input_series:
      - { series: 'up{job="quillway",instance="n"}', values: 1 0 1 1 1 0x10 }
    alert_rule_test:
      - { alertname: QuillwayNodeDown, eval_time: 4m }
      - alertname: QuillwayNodeDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n", job: quillway }
            exp_annotations:
              summary: The node does not answer. Read its log.

  - name: BlocksStopped is quiet through a hand-off
    interval: 1m
    input_series:
      - { series: 'quillway_tip_age_seconds{instance="n"}', values: 1 7 7 1 40+60x5 }
      - { series: 'quillway_block_interval_seconds{instance="n"}', values: 2x60 }
    alert_rule_test:
      - { alertname: QuillwayBlocksStopped, eval_time: 3m }
      - alertname: QuillwayBlocksStopped
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: No block is being signed here. Run quillway doctor.

  - name: NotCaughtUp is quiet through two minutes of catching up
    interval: 1m
    input_series:
      - { series: 'quillway_caught_up{instance="n"}', values: 0 0 0 1 0x10 }
    alert_rule_test:
      - { alertname: QuillwayNotCaughtUp, eval_time: 3m }
      - alertname: QuillwayNotCaughtUp
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: The node neither votes nor answers. Run quillway doctor.

  - name: CutOff is quiet through a moment's loss
    interval: 1m
    input_series:
      - { series: 'quillway_cut_off{instance="n"}', values: 0 1 0 0 1x5 }
    alert_rule_test:
      - { alertname: QuillwayCutOff, eval_time: 3m }
      - alertname: QuillwayCutOff
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: The gateway cannot reach the chain, and sends wallets elsewhere. Run quillway doctor.

  - name: VotesLost is quiet through sitting out one block
    interval: 1m
    input_series:
      - { series: 'quillway_votes_lost{instance="n"}', values: 0 1 0 0 1x5 }
    alert_rule_test:
      - { alertname: QuillwayVotesLost, eval_time: 3m }
      - alertname: QuillwayVotesLost
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: The signer lost its vote journal, and waits for a block that is signed without it.

  - name: Alarm is quiet through no alarm
    interval: 1m
    input_series:
      - { series: 'quillway_alarm{kind="rival_chain",instance="n"}', values: 0 0 1 }
    alert_rule_test:
      - { alertname: QuillwayAlarm, eval_time: 1m }
      - alertname: QuillwayAlarm
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n", kind: rival_chain }
            exp_annotations:
              summary: The alarm rival_chain is raised. Read the log, and docs/operate/alarms.md.

  - name: HistoryGap is quiet through an ordinary start
    interval: 1m
    input_series:
      - { series: 'quillway_alarm{kind="history_gap",instance="n"}', values: 1x11 }
    alert_rule_test:
      - { alertname: QuillwayAlarm, eval_time: 9m }
      - { alertname: QuillwayHistoryGap, eval_time: 9m }
      - alertname: QuillwayHistoryGap
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n", kind: history_gap }
            exp_annotations:
              summary: The node has lacked old transfers for ten minutes. Replace no other disk, and read docs/operate/alarms.md.

  - name: QuorumThin is quiet through a margin of 15 points
    interval: 1m
    input_series:
      - { series: 'quillway_quorum_margin_ratio{instance="n"}', values: 0.15x5 0.05x5 }
    alert_rule_test:
      - { alertname: QuillwayQuorumThin, eval_time: 5m }
      - alertname: QuillwayQuorumThin
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Losing another tenth of the weight would stop the chain. Restart no signer; run quillway doctor.

  - name: SignerAbsent is quiet through a signer that one node still sees
    interval: 1m
    input_series:
      - { series: 'quillway_signer_voting{signer="acme",instance="n"}', values: 0x40 }
      - { series: 'quillway_signer_voting{signer="acme",instance="m"}', values: 1x15 0x25 }
    alert_rule_test:
      - { alertname: QuillwaySignerAbsent, eval_time: 15m }
      - alertname: QuillwaySignerAbsent
        eval_time: 27m
        exp_alerts:
          - exp_labels: { severity: ticket, signer: acme }
            exp_annotations:
              summary: None of our nodes sees acme vote. Tell its operator.

  - name: HandOffsFrequent is quiet through planned changes of tenure
    interval: 1m
    input_series:
      - { series: 'quillway_turns_total{cause="elected",instance="n"}', values: 0+3x30 }
      - { series: 'quillway_turns_total{cause="silent",instance="n"}', values: 0x15 1+1x15 }
    alert_rule_test:
      - { alertname: QuillwayHandOffsFrequent, eval_time: 15m }
      - alertname: QuillwayHandOffsFrequent
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: Producers keep failing. The log gives the cause of each hand-off.

  - name: ProducerMisbehaved is quiet through a late producer
    interval: 1m
    input_series:
      - { series: 'quillway_turns_total{cause="late",instance="n"}', values: 0 1x10 }
      - { series: 'quillway_turns_total{cause="censored",instance="n"}', values: 0x5 1x5 }
    alert_rule_test:
      - { alertname: QuillwayProducerMisbehaved, eval_time: 4m }
      - alertname: QuillwayProducerMisbehaved
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", cause: censored }
            exp_annotations:
              summary: A producer was passed over with the cause censored.

  - name: NewEvidence is quiet through old evidence
    interval: 1m
    input_series:
      - { series: 'quillway_evidence{instance="n"}', values: 1x5 2x5 }
    alert_rule_test:
      - { alertname: QuillwayNewEvidence, eval_time: 4m }
      - alertname: QuillwayNewEvidence
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: Somebody signed two statements that conflict. See /v1/evidence on a gateway.

  - name: BaseUnreachable is quiet through a restart of the base node
    interval: 1m
    input_series:
      - { series: 'quillway_base_source_up{instance="n"}', values: 1 0 0 1 0x10 }
    alert_rule_test:
      - { alertname: QuillwayBaseUnreachable, eval_time: 3m }
      - alertname: QuillwayBaseUnreachable
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: The node cannot follow the base chain. Check its base node.

  - name: BaseStalled is quiet through an unlucky hour
    interval: 1m
    input_series:
      - { series: 'quillway_base_tip_age_seconds{instance="n"}', values: 3000+300x30 }
      - { series: 'quillway_base_interval_seconds{instance="n"}', values: 600x60 }
    alert_rule_test:
      - { alertname: QuillwayBaseStalled, eval_time: 5m }
      - alertname: QuillwayBaseStalled
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: No base block has come for ten intervals, so nothing becomes final.

  - name: AnchorsLagging is quiet through a slow base block
    interval: 1m
    input_series:
      - { series: 'quillway_anchor_lag_seconds{instance="n"}', values: 4000+60x30 }
      - { series: 'quillway_base_tip_age_seconds{instance="n"}', values: 3900+60x5 0+60x25 }
      - { series: 'quillway_base_interval_seconds{instance="n"}', values: 600x60 }
    alert_rule_test:
      - { alertname: QuillwayAnchorsLagging, eval_time: 5m }
      - alertname: QuillwayAnchorsLagging
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Base blocks come without anchors. Check the producers' funds and base nodes.

  - name: TransfersWaiting is quiet through peak load with stranded transfers
    interval: 1m
    input_series:
      - { series: 'quillway_outbox_transfers{instance="n"}', values: 16000x15 106000x15 }
      - { series: 'quillway_outbox_stranded_transfers{instance="n"}', values: 6000x30 }
      - { series: 'quillway_outbox_left_total{fate="confirmed",instance="n"}', values: 0+300000x30 }
      - { series: 'quillway_block_interval_seconds{instance="n"}', values: 2x60 }
    alert_rule_test:
      - { alertname: QuillwayTransfersWaiting, eval_time: 15m }
      - alertname: QuillwayTransfersWaiting
        eval_time: 28m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Transfers wait several blocks at this gateway. Look at the depth of the pool.

  - name: TransfersWaiting is quiet while quick blocks confirm in half a second
    interval: 1m
    input_series:
      - { series: 'quillway_outbox_transfers{instance="n"}', values: 2500x15 15000x15 }
      - { series: 'quillway_outbox_stranded_transfers{instance="n"}', values: 0x30 }
      - { series: 'quillway_outbox_left_total{fate="confirmed",instance="n"}', values: 0+300000x30 }
      - { series: 'quillway_block_interval_seconds{instance="n"}', values: 0.05x60 }
    alert_rule_test:
      - { alertname: QuillwayTransfersWaiting, eval_time: 15m }
      - alertname: QuillwayTransfersWaiting
        eval_time: 28m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Transfers wait several blocks at this gateway. Look at the depth of the pool.

  - name: Backlog is quiet through a hand-off, and through an outage
    interval: 30s
    input_series:
      - { series: 'quillway_backlog_seconds{instance="n"}', values: 0 4 0 0 20x16 }
      - { series: 'quillway_tip_age_seconds{instance="n"}', values: 1x3 60x7 1x8 }
      - { series: 'quillway_block_interval_seconds{instance="n"}', values: 2x20 }
    alert_rule_test:
      - { alertname: QuillwayBacklog, eval_time: 90s }
      - { alertname: QuillwayBacklog, eval_time: 5m }
      - alertname: QuillwayBacklog
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Blocks flow, but wallets wait. Run quillway doctor.

  - name: Overloaded is quiet through junk
    interval: 1m
    input_series:
      - { series: 'quillway_gateway_refused_transfers_total{code="bad_signature",instance="n"}', values: 0+6000x30 }
      - { series: 'quillway_gateway_refused_transfers_total{code="overloaded",instance="n"}', values: 0x10 600+600x20 }
    alert_rule_test:
      - { alertname: QuillwayOverloaded, eval_time: 10m }
      - alertname: QuillwayOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", code: overloaded }
            exp_annotations:
              summary: The gateway turns clients away.

  - name: Overloaded fires when requests are shed
    interval: 1m
    input_series:
      - { series: 'quillway_gateway_shed_requests_total{instance="n"}', values: 0x10 600+600x20 }
    alert_rule_test:
      - { alertname: QuillwayOverloaded, eval_time: 10m }
      - alertname: QuillwayOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: The gateway turns clients away.

  - name: Each kind of refusal has its alert, and a trickle of junk has none
    interval: 1m
    input_series:
      - { series: 'quillway_gateway_turned_away_total{reason="memory",instance="n"}', values: 0x10 6+6x20 }
      - { series: 'quillway_gateway_turned_away_total{reason="malformed",instance="n"}', values: 0+60x30 }
      - { series: 'quillway_gateway_turned_away_total{reason="panic",instance="n"}', values: 0x20 1x10 }
      - { series: 'quillway_gateway_refused_transfers_total{code="bad_signature",instance="n"}', values: 0x10 60000+60000x20 }
    alert_rule_test:
      - { alertname: QuillwayClientsGiveWay, eval_time: 15m }
      - { alertname: QuillwayAbused, eval_time: 15m }
      - { alertname: QuillwayHandlerPanicked, eval_time: 15m }
      - alertname: QuillwayClientsGiveWay
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", reason: memory }
            exp_annotations:
              summary: The gateway is full, and its largest clients give way. If they are honest, raise its limits or add a gateway.
      - alertname: QuillwayAbused
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", code: bad_signature }
            exp_annotations:
              summary: The gateway refuses much of what it is sent. It is under attack, or a client or a proxy is broken.
      - alertname: QuillwayHandlerPanicked
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", reason: panic }
            exp_annotations:
              summary: A request met a bug. The gateway's log has its stack.

  - name: DiskFilling is quiet while there are weeks left
    interval: 1m
    input_series:
      - { series: 'quillway_disk_days_left{instance="n"}', values: 30x9 1x10 }
    alert_rule_test:
      - { alertname: QuillwayDiskFilling, eval_time: 9m }
      - alertname: QuillwayDiskFilling
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Blocks cannot be dropped, and the disk will be full within a week. quillway doctor says why, and when.

  - name: DiskSlow is quiet through one slow sync
    interval: 1m
    input_series:
      - { series: 'quillway_disk_delay_seconds{instance="n"}', values: 0 3 0 0 0.8x10 }
    alert_rule_test:
      - { alertname: QuillwayDiskSlow, eval_time: 3m }
      - alertname: QuillwayDiskSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: The disk keeps the node waiting. Check whether its volume is throttled or failing.

  - name: CertificateExpiring is quiet until its cause
    interval: 1m
    input_series:
      - { series: 'quillway_tls_certificate_left_seconds{instance="n"}', values: 2000000x9 900000x10 }
      - { series: 'quillway_tls_certificate_life_seconds{instance="n"}', values: 7776000x20 }
    alert_rule_test:
      - { alertname: QuillwayCertificateExpiring, eval_time: 9m }
      - alertname: QuillwayCertificateExpiring
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: The gateway's TLS certificate is about to expire. Renew it.

  - name: FilesRunningOut is quiet until its cause
    interval: 1m
    input_series:
      - { series: 'process_open_fds{instance="n",job="quillway"}', values: 500x9 950x10 }
      - { series: 'process_max_fds{instance="n",job="quillway"}', values: 1000x20 }
    alert_rule_test:
      - { alertname: QuillwayFilesRunningOut, eval_time: 9m }
      - alertname: QuillwayFilesRunningOut
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", job: quillway }
            exp_annotations:
              summary: The node has nearly all the files and sockets open that it may. Raise its limit.

  - name: LogDropped is quiet until its cause
    interval: 1m
    input_series:
      - { series: 'quillway_log_dropped_lines_total{instance="n"}', values: 0x9 5x10 }
    alert_rule_test:
      - { alertname: QuillwayLogDropped, eval_time: 9m }
      - alertname: QuillwayLogDropped
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: The node drops lines of its log. Check the log's collector.

  - name: CoinsRunningOut is quiet while they will last
    interval: 1m
    input_series:
      - { series: 'quillway_bitcoin_satoshis{instance="n",use="bids"}', values: 9000000-1250x120 }
      - { series: 'quillway_bitcoin_satoshis{instance="n",use="anchors"}', values: 90000000-2500x120 }
    alert_rule_test:
      - alertname: QuillwayCoinsRunningOut
        eval_time: 100m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n", use: bids }
            exp_annotations:
              summary: A producer's bitcoins will be spent within a week, or are under 0.01. Pay it another coin.

  - name: DiskDamaged is quiet through damage that was mended
    interval: 1m
    input_series:
      - { series: 'quillway_chain_damaged_records{instance="n"}', values: 0 3 0 0 1x10 }
    alert_rule_test:
      - { alertname: QuillwayDiskDamaged, eval_time: 3m }
      - alertname: QuillwayDiskDamaged
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: Damaged blocks have not been replaced. Check the disk, and that some peer keeps all blocks.

  - name: WebhooksLate is quiet through a restart
    interval: 1m
    input_series:
      - { series: 'quillway_notify_ready{instance="n"}', values: 1 0 0 1 0x10 }
      - { series: 'up{instance="m",job="quillway-notify"}', values: 1 0 1 1 0x10 }
    alert_rule_test:
      - { alertname: QuillwayWebhooksLate, eval_time: 4m }
      - alertname: QuillwayWebhooksLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: page, instance: "n" }
            exp_annotations:
              summary: Webhooks are late, or the notifier is down. Its /readyz says why.
          - exp_labels: { severity: page, instance: m, job: quillway-notify }
            exp_annotations:
              summary: Webhooks are late, or the notifier is down. Its /readyz says why.
