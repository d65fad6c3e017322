package spool

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderDelaysNobodyAndLearnsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, kept, lost = 1024, maxWaitingBytes / 1024, 7
		reader, pipe := io.Pipe()
		var w *Writer
		w = New(pipe, func(dropped uint64) { fmt.Fprintln(w, "lost", dropped) })
		began := time.Now()
		for i := range kept + lost {
			fmt.Fprintf(w, "%*d\n", lineBytes-1, i)
		}
		require.Zero(t, time.Since(began))
		w.Flush()
		require.Equal(t, flushTime, time.Since(began))
		_, ongoing := w.Dropped()
		require.True(t, ongoing)

		lines := bufio.NewScanner(reader)
		for i := range kept {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprintf("%*d", lineBytes-1, i), lines.Text())
		}
		require.True(t, lines.Scan())
		require.Equal(t, "lost 7", lines.Text())
		dropped, ongoing := w.Dropped()
		require.EqualValues(t, lost, dropped)
		require.False(t, ongoing)
	})
}

func TestLinesForAReaderThatHasGoneAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		require.NoError(t, reader.Close())
		w := New(pipe, func(uint64) { t.Error("nobody is there to be told") })
		fmt.Fprintln(w, "one")
		fmt.Fprintln(w, "two")
		w.Flush()
		dropped, _ := w.Dropped()
		require.EqualValues(t, 2, dropped)
	})
}
