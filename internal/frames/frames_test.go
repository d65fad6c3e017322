package frames

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachByteHasOneOwner(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "frames.go", nil, 0)
	require.NoError(t, err)
	owners := map[uint64]string{}
	for node := range ast.Preorder(file) {
		if spec, ok := node.(*ast.ValueSpec); ok {
			name := spec.Names[0].Name
			require.Len(t, spec.Values, 1, "write the byte of %s out", name)
			require.IsType(t, &ast.BasicLit{}, spec.Values[0], "write the byte of %s out", name)
			value, err := strconv.ParseUint(spec.Values[0].(*ast.BasicLit).Value, 0, 8)
			require.NoError(t, err, name)
			require.Empty(t, owners[value], "%s has the same byte", name)
			owners[value] = name
		}
	}
	require.Equal(t, "Vote", owners[Vote])
}
