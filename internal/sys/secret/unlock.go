package secret

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"golang.org/x/term"
)

// A source is a file that lets a service open its keys with nobody present. It is named by a
// variable, or handed over by systemd as a credential.
type source struct{ variable, credential string }

var (
	passphraseSource = source{"QUILLWAY_PASSPHRASE_FILE", "quillway.passphrase"}
	identitySource   = source{"QUILLWAY_IDENTITY_FILE", "quillway.identity"}
)

var errNoSource = errors.New("no passphrase or identity was given")

func (s source) read() ([]byte, error) {
	if path := os.Getenv(s.variable); path != "" {
		return os.ReadFile(path)
	}
	if folder := os.Getenv("CREDENTIALS_DIRECTORY"); folder != "" {
		data, err := os.ReadFile(filepath.Join(folder, s.credential))
		if !errors.Is(err, os.ErrNotExist) {
			return data, err
		}
	}
	return nil, fmt.Errorf("%w; set %s, or give the service the credential %s", errNoSource, s.variable, s.credential)
}

// An unlocker is an age.Identity that looks for a passphrase or for identities, whichever the file needs.
type unlocker struct{ path string }

func (u unlocker) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	identities, err := u.identities(len(stanzas) > 0 && stanzas[0].Type == "scrypt")
	if err != nil {
		return nil, err
	}
	for _, identity := range identities {
		key, err := identity.Unwrap(stanzas)
		if !errors.Is(err, age.ErrIncorrectIdentity) {
			return key, err
		}
	}
	return nil, errors.New("the passphrase or identity is wrong")
}

func (u unlocker) identities(byPassphrase bool) ([]age.Identity, error) {
	if byPassphrase {
		text, err := passphrase("Passphrase for " + u.path + ": ")
		if err != nil {
			return nil, err
		}
		identity, err := age.NewScryptIdentity(text)
		return []age.Identity{identity}, err
	}
	file, err := identitySource.read()
	if err != nil {
		return nil, err
	}
	return age.ParseIdentities(bytes.NewReader(file))
}

// passphrase comes from its file, or else from the person at the terminal.
func passphrase(prompt string) (string, error) {
	text, missing := passphraseSource.read()
	if !errors.Is(missing, errNoSource) {
		return strings.TrimRight(string(text), "\r\n"), missing
	}
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0) // standard input may be a seed
	if err != nil {
		return "", missing
	}
	defer terminal.Close()
	fmt.Fprint(terminal, prompt)
	text, err = term.ReadPassword(int(terminal.Fd()))
	fmt.Fprintln(terminal)
	return string(text), err
}

// NewPassphrase returns the recipient for a passphrase. A person is asked for it twice.
func NewPassphrase() (age.Recipient, error) {
	first, err := passphrase("New passphrase: ")
	if err != nil {
		return nil, err
	}
	// A pipe can be read only once, and a file makes no typing mistakes.
	if os.Getenv(passphraseSource.variable) == "" {
		second, err := passphrase("The same again: ")
		if err != nil {
			return nil, err
		}
		if second != first {
			return nil, errors.New("the two passphrases differ; nothing was changed")
		}
	}
	return age.NewScryptRecipient(first)
}
