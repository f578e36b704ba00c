package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ParseSpec reads a workload file.
func ParseSpec(data []byte) (s Spec, err error) {
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return s, err
	} else if len(bytes.TrimSpace(data)) == 0 {
		return s, errors.New("the workload is empty")
	}
	p := proofreader{text: data, tokens: json.NewDecoder(bytes.NewReader(data)), names: map[string]int64{}}
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil { // which also finds text after the last brace
		return s, p.locate(err)
	}
	if err := p.value(""); err != nil {
		return s, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil {
		return s, p.locate(err)
	}
	return s, s.validate()
}

// proofreader finds the slips that encoding/json takes in silence, and the lines of its errors.
type proofreader struct {
	text   []byte
	tokens *json.Decoder
	// names has the offset of each field's last use.
	names map[string]int64
}

func (p *proofreader) at(offset int64, err error) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(p.text[:offset], []byte("\n")), err)
}

func (p *proofreader) locate(err error) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return p.at(syntax.Offset, err)
	} else if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return p.at(mistyped.Offset, err)
	}
	name, _ := strconv.Unquote(strings.TrimPrefix(err.Error(), "json: unknown field "))
	if offset, found := p.names[strings.ToLower(name)]; found {
		return p.at(offset, err)
	}
	return err
}

// value reads that of a field, or an item of its list.
func (p *proofreader) value(field string) error {
	switch token, err := p.tokens.Token(); {
	case err != nil:
		return p.locate(err)
	case token == json.Delim('{'):
		return p.object(field)
	case token == json.Delim('['):
		return p.list(field)
	}
	return nil
}

func (p *proofreader) object(field string) error {
	start, seen := p.tokens.InputOffset(), map[string]bool{}
	for p.tokens.More() {
		token, _ := p.tokens.Token() // the syntax has been checked
		name := strings.ToLower(token.(string))
		if p.names[name] = p.tokens.InputOffset(); seen[name] {
			return p.at(p.names[name], fmt.Errorf("%q is given twice: keep one", name))
		}
		seen[name] = true
		if err := p.value(name); err != nil {
			return err
		}
	}
	if field == "streams" && !seen["weight"] {
		return p.at(start, errors.New(`this stream has no "weight", so it would send nothing`))
	}
	_, err := p.tokens.Token()
	return err
}

func (p *proofreader) list(field string) error {
	start, items := p.tokens.InputOffset(), 0
	for ; p.tokens.More(); items++ {
		if err := p.value(field); err != nil {
			return err
		}
	}
	if field == "amount" && items != 2 {
		return p.at(start, errors.New(`"amount" is [least, most], with no comma inside a number`))
	}
	_, err := p.tokens.Token()
	return err
}
