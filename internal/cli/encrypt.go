package cli

import (
	"fmt"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/internal/sys/secret"
	"github.com/tallyport/quillway/internal/tools/keyring"
)

const encryptionHelp = `A key file can be encrypted with age: under a passphrase, or to recipients such as
age-keygen makes. A command that needs the key asks for its passphrase, or reads
the file named by $QUILLWAY_PASSPHRASE_FILE or $QUILLWAY_IDENTITY_FILE.`

// encryptionFlags say how a key is to be encrypted, if at all.
type encryptionFlags struct {
	encrypt bool
	to      []string
}

func (f *encryptionFlags) bind(cmd *cobra.Command) {
	// Encryption keeps a key from whoever steals the disk or a backup; no gain or cost was measured. It is off for a new
	// key because every start then needs a passphrase or an identity. Turn it on for a key that holds money or votes, if
	// that secret can be kept elsewhere. The journal has no entry for it: see "Encrypted keys" in docs/operate/install.md.
	cmd.Flags().BoolVar(&f.encrypt, "encrypt", f.encrypt, "encrypt the key, under a passphrase unless --recipient is given")
	cmd.Flags().StringArrayVar(&f.to, "recipient", nil, "encrypt the key to this age `recipient`; it may be repeated")
}

func (f *encryptionFlags) recipients() ([]age.Recipient, error) {
	switch {
	case len(f.to) > 0:
		return age.ParseRecipients(strings.NewReader(strings.Join(f.to, "\n")))
	case f.encrypt:
		recipient, err := secret.NewPassphrase()
		return []age.Recipient{recipient}, err
	}
	return nil, nil
}

func newEncryptCommand() *cobra.Command {
	f := encryptionFlags{encrypt: true}
	command := &cobra.Command{
		Use:   "encrypt [NAME | FILE]",
		Short: "Encrypt a key that exists, yours or a node's, or change how it is encrypted",
		Long:  encryptionHelp + "\n\nThe disk and your backups may still hold the old file. A key that must never have\nbeen in the clear is made with --encrypt or --recipient.",
		Example: `  quillway keys encrypt alice
  quillway keys encrypt signer/node.key --recipient age1...`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeKeys,
		RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := keyring.Default()
			if err != nil {
				return err
			}
			path := ring.Path(nameOr(args))
			contents, err := secret.Read(path)
			if err != nil {
				return err
			}
			recipients, err := f.recipients()
			if err != nil {
				return err
			}
			if len(recipients) == 0 {
				return fmt.Errorf("to decrypt a key, run: age --decrypt %s", path)
			}
			if err := ring.Encrypt(nameOr(args), contents, recipients); err != nil {
				return err
			}
			cmd.PrintErrf("Encrypted %s. Nobody can open it for you.\n", path)
			return nil
		},
	}
	f.bind(command)
	cobra.CheckErr(command.Flags().MarkHidden("encrypt"))
	return command
}
