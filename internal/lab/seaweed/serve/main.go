// Command serve runs a real S3 server on loopback, until it is interrupted.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/tallyport/quillway/internal/lab/seaweed"
)

func main() {
	dir := flag.String("dir", "bin/s3", "the folder for its objects")
	port := flag.String("port", "8333", "its port")
	flag.Parse()
	if err := serve(*dir, *port); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func serve(dir, port string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Println("Starting SeaweedFS. The first time, building it takes about 13 minutes of processor time.")
	server, err := seaweed.Start(ctx, dir, port)
	if err != nil {
		return err
	}
	fmt.Println("It is ready. In another shell:")
	for _, variable := range seaweed.Credentials {
		if os.Getenv(variable[0]) == variable[1] {
			fmt.Printf("  export %s=%s\n", variable[0], variable[1])
		}
	}
	fmt.Printf("  quillway devnet --bucket '%s'\n", server.URL)
	<-ctx.Done()
	return server.Stop()
}
