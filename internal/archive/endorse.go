package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tallyport/quillway/ledger"
	"github.com/tallyport/quillway/ledger/codec"
)

// An endorsement is a gateway's signed note to itself that a merged index is sound. It lies beside the index, so that
// neither a restart nor a lost disk costs another audit. The manifest's signature cannot say this: another gateway may
// overwrite the manifest, and earlier releases signed merges of indexes that they had not audited.
//
// An endorsement also tells the other gateways in the bucket that its signer still reads the index.
const endorsementTag = "quillway/archive/sound/v1"

func (s span) endorsementName(by ledger.Key) string { return s.folder() + "/checked-" + by.String() }

func (a *Archive) endorsement(merged *manifest) []byte {
	body := sha256.Sum256(codec.Encode(merged))
	return slices.Concat([]byte(endorsementTag), a.chainID[:], body[:])
}

func (a *Archive) endorse(ctx context.Context, merged *manifest) error {
	signature := ledger.Sign(a.config.Key, a.endorsement(merged))
	return a.put(ctx, merged.endorsementName(a.self), signature[:])
}

// readEndorsement returns nil if a gateway has left none, or has withdrawn it.
func (a *Archive) readEndorsement(ctx context.Context, s span, by ledger.Key) (*ledger.Signature, error) {
	data, err := a.getExactly(ctx, s.endorsementName(by), 0, int64(len(ledger.Signature{})))
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return (*ledger.Signature)(data), nil
}

// knowsSound reports whether this gateway has made a manifest's index from the blocks, or has endorsed it.
func (a *Archive) knowsSound(ctx context.Context, m *manifest) (bool, error) {
	if m.count == 1 {
		return m.sound, nil
	}
	signature, err := a.readEndorsement(ctx, m.span, a.self)
	return signature != nil && a.self.Verify(a.endorsement(m), *signature), err
}

// leave deletes a merged index that this gateway no longer reads. If another still endorses it, this one only withdraws
// its own endorsement, and the last to leave deletes it. The other could give no history of those blocks until it had
// audited the larger index, which may take hours.
func (a *Archive) leave(ctx context.Context, s span) error {
	others := slices.Clone(a.config.Trust)
	for _, gateway := range a.chain.Tip().Settings.Gateways {
		others = append(others, gateway.Key)
	}
	for _, key := range slices.DeleteFunc(others, func(key ledger.Key) bool { return key == a.self }) {
		if theirs, err := a.readEndorsement(ctx, s, key); err != nil {
			return err
		} else if theirs != nil {
			return a.withdraw(ctx, s)
		}
	}
	return a.bucket.DeleteAll(ctx, s.folder())
}

func (a *Archive) withdraw(ctx context.Context, s span) error {
	if own, err := a.readEndorsement(ctx, s, a.self); own == nil {
		return err
	}
	return a.bucket.Put(ctx, s.endorsementName(a.self), []byte{0})
}
