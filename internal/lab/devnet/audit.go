package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/tallyport/quillway/internal/lab/audit"
	"github.com/tallyport/quillway/internal/lab/fault"
	"github.com/tallyport/quillway/internal/lab/rig"
	"github.com/tallyport/quillway/ledger"
)

// AuditConfig returns all that an audit of the devnet in dir needs, but its histories.
func AuditConfig(dir string) (audit.Config, error) {
	manifest, err := ReadManifest(dir)
	if err != nil {
		return audit.Config{}, err
	}
	data, err := os.ReadFile(GenesisFile(dir))
	if err != nil {
		return audit.Config{}, err
	}
	var base audit.BaseChain = audit.Simulator(manifest.Base)
	if manifest.Bitcoin {
		base = audit.Bitcoin(manifest.Base)
	}
	genesis, err := ledger.ParseGenesis(data)
	return audit.Config{
		Genesis:     genesis,
		Gateways:    manifest.Gateways,
		Base:        base,
		GatewayWait: audit.DefaultGatewayWait,
		Lab:         func(ctx context.Context) (*audit.LabRecord, error) { return labRecord(ctx, dir, manifest.Nodes) },
	}, err
}

func labRecord(ctx context.Context, dir string, nodes []Node) (*audit.LabRecord, error) {
	faults, err := fault.ReadLog(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	record := new(audit.LabRecord)
	for _, node := range nodes {
		folder := RigFolder(dir, node.Name)
		if node.Role == "signer" {
			if err := AddSignatures(record, node.Name, folder); err != nil {
				return nil, err
			}
		}
		lied := func(f fault.Report) bool {
			return f.Spec.Kind == "lying_signers" && slices.Contains(f.Victims, node.Name)
		}
		if key, err := ledger.ParseAddress(node.Key); err == nil && slices.ContainsFunc(faults, lied) {
			record.Liars = append(record.Liars, key)
		}
		if node.Role == "signer" && !node.Retired || node.Role == "producer" {
			addTip(ctx, record, node.Name, folder)
		}
	}
	return record, nil
}

// AddSignatures adds what the signer of a rig folder has signed to a record for the audit.
func AddSignatures(record *audit.LabRecord, name, folder string) error {
	signatures, err := rig.ReadSigned(folder)
	if len(signatures) == 0 {
		record.Missing = append(record.Missing, fmt.Sprintf("the votes of %s: none is on record", name))
	}
	for _, s := range signatures {
		record.Signatures = append(record.Signatures, audit.Signature{Signer: name, Height: s.Height, Hash: s.Hash})
	}
	return err
}

func addTip(ctx context.Context, record *audit.LabRecord, name, folder string) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := rig.Ask(ctx, folder)
	if err != nil {
		record.Missing = append(record.Missing, fmt.Sprintf("the chain of %s: it does not answer", name))
		return
	}
	record.Tips = append(record.Tips, audit.Tip{Node: name, Height: status.Height, Hash: status.Hash})
}
