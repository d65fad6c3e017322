package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// DecodeJSON is json.Unmarshal for a document that somebody else wrote, and drops nothing of it. It refuses a field that v lacks,
// and text after the document. It also refuses a name that an object has twice, in any case of letters, since readers differ on
// which of the two counts.
func DecodeJSON(data []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more text follows the JSON")
	}
	decoder = json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return checkNames(decoder)
}

// checkNames reads one value, which Decode has found well formed and not too deep.
func checkNames(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, hasParts := opening.(json.Delim); !hasParts {
		return err
	}
	for seen := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, _ := decoder.Token()
			name, _ := token.(string)
			folded := strings.ToUpper(strings.ToLower(name))
			if seen[folded] {
				return fmt.Errorf("the field %.40q is repeated", name)
			}
			seen[folded] = true
		}
		if err := checkNames(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
