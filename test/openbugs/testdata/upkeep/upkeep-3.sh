#!/usr/bin/env bash
# If the base role's clock was ahead for a moment, a healthy network pages its operators, and a base chain that stops raises no alert.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"

source "$here/clock.sh"

BASE=2s found
start_all
misdate_base # for 5 s; from then on every clock is right
cat >prometheus.yml <<END
global: { scrape_interval: 2s, evaluation_interval: 2s }
rule_files: [$project/deploy/alerts.yml]
scrape_configs: [{ job_name: quillway, static_configs: [{ targets: ["$(admin_of s1)"] }] }]
END
prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address 127.0.0.1:9090 >prometheus.log 2>&1 &
sleep 85
firing=$(curl -sf 127.0.0.1:9090/api/v1/alerts | jq -r '.data.alerts[] | select(.state == "firing") | .labels.alertname') || no_scene "Prometheus does not answer"
lag=$(metric s1 quillway_anchor_lag_seconds)
((lag < 12)) || no_scene "anchors really lag, by $lag s"
echo "anchors lag by $lag s; quillway_base_tip_age_seconds is $(metric s1 quillway_base_tip_age_seconds); firing: $firing"
[[ $firing == *QuillwayAnchorsLagging* ]] && broken "QuillwayAnchorsLagging pages, though every clock is right and anchors are $lag s old"
holds "no alert about anchors"
