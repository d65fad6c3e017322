package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyport/quillway/client/dial"
	"github.com/tallyport/quillway/internal/node/service"
	"github.com/tallyport/quillway/internal/tools/doctor"
)

func newDoctorCommand() *cobra.Command {
	var config, admin string
	var asJSON bool
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Say why blocks are not flowing, and whose weight is missing",
		Long: `Say why blocks are not flowing, and whose weight is missing.

It has a running signer, producer or gateway ask every signer and producer how it
is. It exits with 0 only if blocks are flowing and that node is caught up.`,
		Example: "  quillway doctor --config signer/config.toml\n  quillway doctor --admin 127.0.0.1:7101 --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var meant *service.Config
			if admin == "" {
				meant, admin, err = adminOf(config)
				if err != nil {
					return err
				}
			}
			checkup, err := fetchCheckup(cmd.Context(), admin)
			if err != nil {
				return fmt.Errorf("the node does not answer (%w); it is stopped, frozen or still loading its accounts, and its log says which", err)
			}
			report := doctor.Diagnose(checkup)
			if meant != nil {
				if err := report.Identify(checkup, meant); err != nil {
					return fmt.Errorf("the node at %s is not the one of %s: %w; that one is probably stopped, so give each node an admin address of its own", admin, config, err)
				}
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				report.Print(cmd.OutOrStdout())
			}
			if err == nil && !report.Working {
				return errors.New("this node is not confirming blocks")
			}
			return err
		},
	}
	command.Flags().StringVarP(&config, "config", "c", "config.toml", "the node's config `file`")
	command.Flags().StringVar(&admin, "admin", "", "the node's admin `address`, in place of its config")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	command.MarkFlagsMutuallyExclusive("config", "admin")
	return command
}

func adminOf(path string) (_ *service.Config, address string, _ error) {
	config, err := service.LoadConfig(path)
	if err != nil {
		return nil, "", err
	}
	host, port, err := net.SplitHostPort(config.Admin)
	if err != nil {
		return nil, "", fmt.Errorf("%s has no setting admin; give a signer, producer or gateway one, and restart it", path)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	return config, net.JoinHostPort(host, port), nil
}

func fetchCheckup(ctx context.Context, admin string) (*service.Checkup, error) {
	const maxReplyBytes = 8 << 20
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+strings.TrimPrefix(admin, "http://")+"/checkup", nil)
	if err != nil {
		return nil, err
	}
	reply, err := (&http.Client{Transport: dial.Transport(1, time.Second)}).Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s said %s, so it is not an admin address", admin, reply.Status)
	}
	checkup := new(service.Checkup)
	return checkup, json.NewDecoder(io.LimitReader(reply.Body, maxReplyBytes)).Decode(checkup)
}
