package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMachinesRoleIsUsedOnlyAtAWS(t *testing.T) {
	for host, used := range map[string]bool{
		"s3.amazonaws.com": true, "bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com": true, "s3.cn-north-1.amazonaws.com.cn": true,
		"127.0.0.1": false, "s3.amazonaws.com.example": false, "notamazonaws.com": false,
	} {
		require.Equal(t, used, isAWS(host), host)
	}
}
