package iso20022

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOrderWhosePayeesBearTheChargesIsRefused(t *testing.T) {
	for _, after := range []string{"</DbtrAcct>", "</Amt>"} {
		for _, code := range []string{"DEBT", "SHAR", "SLEV", "CRED", "cred"} {
			_, err := ReadPain001([]byte(strings.Replace(order, after, after+"<ChrgBr>"+code+"</ChrgBr>", 1)), today)
			if strings.EqualFold(code, "CRED") {
				require.ErrorContains(t, err, "the payer bears every fee")
			} else {
				require.NoError(t, err)
			}
		}
	}
}

// It is 09:00 on the 31st in UTC, so still the 30th in Hawaii.
func TestTheDayOfExecutionIsThePayers(t *testing.T) {
	hawaii := time.FixedZone("", -10*60*60)
	for _, c := range []struct {
		created, date string
		machine       *time.Location
		refusal       string
	}{
		{"2027-01-29T10:00:00-10:00", "2027-01-31", time.UTC, "so send it then"},
		{"2027-01-29T10:00:00+01:00", "2027-01-31", hawaii, ""},
		{"2027-01-29T10:00:00Z", "2027-01-31", hawaii, "so send it then"},
		{"2027-01-29T10:00:00Z", "2027-01-31", UnknownZone, "TZ="},
		{"2027-01-29T10:00:00", "2027-01-31", UnknownZone, "TZ="},
		{"", "2027-01-31", UnknownZone, "TZ="},
		{"2027-01-29T10:00:00", "2027-01-31", time.UTC, ""},
		{"2027-01-31T08:00:00", "2027-01-31", UnknownZone, ""},
		{"2027-01-29T10:00:00", "2027-01-30", UnknownZone, ""},
		{"2027-01-29T10:00:00", "2027-01-31Z", UnknownZone, ""},
		{"2027-02-02T10:00:00", "2027-02-02", UnknownZone, "so send it then"},
	} {
		text := strings.NewReplacer("<GrpHdr>", "<GrpHdr><CreDtTm>"+c.created+"</CreDtTm>", "2027-01-31", c.date).Replace(order)
		if _, err := ReadPain001([]byte(text), today.In(c.machine)); c.refusal == "" {
			require.NoError(t, err, "%+v", c)
		} else {
			require.ErrorContains(t, err, c.refusal, "%+v", c)
		}
	}
}

func TestAStampInUTCShowsNeitherThePayersZoneNorItsDay(t *testing.T) {
	for _, utc := range []string{"Z", "+00:00", "-00:00", ".123456+00:00"} {
		for _, c := range []struct {
			date    string
			machine *time.Location
			refusal string
		}{
			{"2027-01-31", time.FixedZone("", -10*60*60), "so send it then"},
			{"2027-01-31T05:00:00", time.FixedZone("", -6*60*60), "so send it then"},
			{"2027-01-31T12:00:00", time.FixedZone("", 9*60*60), ""},
			{"2027-01-31", time.UTC, ""},
			{"2027-01-31", UnknownZone, "TZ="},
			{"2027-01-30", UnknownZone, ""},
		} {
			text := strings.NewReplacer("<GrpHdr>", "<GrpHdr><CreDtTm>2027-01-31T08:00:00"+utc+"</CreDtTm>", "2027-01-31", c.date).Replace(order)
			if _, err := ReadPain001([]byte(text), today.In(c.machine)); c.refusal == "" {
				require.NoError(t, err, "%s %+v", utc, c)
			} else {
				require.ErrorContains(t, err, c.refusal, "%s %+v", utc, c)
			}
		}
	}
}
