// Command serve runs a real PostgreSQL server on loopback, until it is interrupted.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tallyport/quillway/internal/lab/postgres"
)

func main() {
	dir := flag.String("dir", "bin/postgres", "the folder for its data")
	port := flag.String("port", "5433", "its port")
	flag.Parse()
	if err := serve(*dir, *port); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func serve(dir, port string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	server, err := postgres.Start(ctx, dir, port)
	if err != nil {
		return err
	}
	defer server.Stop()
	fmt.Printf("PostgreSQL is ready, with its data in %s. In another shell:\n  export DATABASE_URL='%s'\n", dir, server.URL("postgres"))
	<-ctx.Done()
	return nil
}
