package lua

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// jsonLibrary is cjson, with its default settings, which cannot be changed.
var jsonLibrary = []function{{"encode", jsonEncode}, {"decode", jsonDecode}}

var jsonNull = &glua.LUserData{Metatable: glua.LNil}

func (f frame) onlyArgument() glua.LValue {
	if f.GetTop() != 1 {
		f.badArgument(1, "expected 1 argument")
	}
	return f.Get(1)
}

func jsonEncode(f frame) int {
	e := jsonEncoder{f, f.builder()}
	e.encode(f.onlyArgument(), 0)
	return f.returns(e.out.value())
}

type jsonEncoder struct {
	frame
	out builder
}

func (e *jsonEncoder) encode(v glua.LValue, depth int) {
	e.spend(stepsPerConversion)
	switch v := v.(type) {
	case glua.LString:
		e.quote(string(v))
	case glua.LNumber:
		if math.IsNaN(float64(v)) || math.IsInf(float64(v), 0) {
			e.fail("Cannot serialise number: must not be NaN or Inf")
		}
		e.out.add(formatNumber(v))
	case glua.LBool:
		e.out.add(v.String())
	case *glua.LNilType, *glua.LUserData:
		e.out.add("null")
	case *glua.LTable:
		if depth == maxDepth {
			e.stop("ERR script stopped: its JSON is nested more than %d deep", maxDepth)
		}
		if n := e.arrayLength(v); n > 0 {
			e.array(v, n, depth+1)
		} else {
			e.object(v, depth+1)
		}
	default:
		e.fail("Cannot serialise %s: type not supported", v.Type())
	}
}

// arrayLength is a table's greatest key if all are positive integers, and otherwise zero.
func (e *jsonEncoder) arrayLength(t *glua.LTable) int {
	const alwaysDense, sparseRatio = 10, 2
	var greatest, count float64
	for key := range e.entries(t) {
		n, ok := key.(glua.LNumber)
		if !ok || n < 1 || float64(n) != math.Floor(float64(n)) {
			return 0
		}
		greatest, count = max(greatest, float64(n)), count+1
	}
	if greatest > alwaysDense && greatest > sparseRatio*count {
		e.fail("Cannot serialise table: excessively sparse array")
	}
	return int(greatest)
}

func (e *jsonEncoder) array(t *glua.LTable, n, depth int) {
	e.out.addByte('[')
	for i := 1; i <= n; i++ {
		if i > 1 {
			e.out.addByte(',')
		}
		e.encode(element(t, i), depth)
	}
	e.out.addByte(']')
}

func (e *jsonEncoder) object(t *glua.LTable, depth int) {
	e.out.addByte('{')
	separator := ""
	for key, value := range e.entries(t) {
		name, ok := toString(key)
		if !ok {
			e.fail("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		e.out.add(separator)
		e.quote(name)
		e.out.addByte(':')
		e.encode(value, depth)
		separator = ","
	}
	e.out.addByte('}')
}

// Each of jsonEscaped is written as a backslash and the same place in jsonEscapes.
const (
	jsonEscaped = "\"\\/\b\f\n\r\t"
	jsonEscapes = "\"\\/bfnrt"
)

var jsonSpellings = func() (spellings [256]string) {
	for c := range spellings {
		if i := strings.IndexByte(jsonEscaped, byte(c)); i >= 0 {
			spellings[c] = `\` + jsonEscapes[i:i+1]
		} else if c < ' ' || c == 0x7f {
			spellings[c] = fmt.Sprintf(`\u%04x`, c)
		} else {
			spellings[c] = string([]byte{byte(c)})
		}
	}
	return spellings
}()

func (e *jsonEncoder) quote(s string) {
	e.spend(len(s) / 2)
	e.out.addByte('"')
	for i := range len(s) {
		e.out.add(jsonSpellings[s[i]])
	}
	e.out.addByte('"')
}

func jsonDecode(f frame) int {
	f.onlyArgument()
	d := jsonDecoder{frame: f, text: f.string(1)}
	f.spend(len(d.text) / 4)
	if strings.Contains(d.text[:min(len(d.text), 2)], "\x00") && len(d.text) >= 2 {
		f.fail("JSON parser does not support UTF-16 or UTF-32")
	}
	d.text, _, _ = strings.Cut(d.text, "\x00")
	d.advance()
	value := d.decode(0)
	d.advance()
	d.expect("T_END", "the end")
	return f.returns(value)
}

type jsonDecoder struct {
	frame
	text   string
	offset int

	// The present token. Its kind is its name in cjson's errors, or what is wrong with it.
	kind   string
	start  int
	scalar glua.LValue // nil for any other kind
}

func (d *jsonDecoder) expect(kind, description string) {
	if d.kind != kind {
		d.fail("Expected %s but found %s at character %d", description, d.kind, d.start+1)
	}
}

// decode reads the value that begins with the present token, up to its last.
func (d *jsonDecoder) decode(depth int) glua.LValue {
	if d.scalar != nil {
		return d.scalar
	}
	isObject, closing, description := d.kind == "T_OBJ_BEGIN", "T_OBJ_END", "comma or object end"
	if !isObject {
		d.expect("T_ARR_BEGIN", "value")
		closing, description = "T_ARR_END", "comma or array end"
	}
	if depth == maxDepth {
		d.stop("ERR script stopped: its JSON is nested more than %d deep", maxDepth)
	}
	t := d.list(0)
	if d.advance(); d.kind == closing {
		return t
	}
	for i := 1; ; i++ {
		var key glua.LValue = glua.LNumber(i)
		if isObject {
			d.expect("T_STRING", "object key string")
			key = d.scalar
			d.advance()
			d.expect("T_COLON", "colon")
			d.advance()
		}
		d.rawSet(t, key, d.decode(depth+1))
		if d.advance(); d.kind == closing {
			return t
		}
		d.expect("T_COMMA", description)
		d.advance()
	}
}

var jsonWords = []struct {
	text, kind string
	value      glua.LValue
}{
	{",", "T_COMMA", nil}, {":", "T_COLON", nil},
	{"{", "T_OBJ_BEGIN", nil}, {"}", "T_OBJ_END", nil}, {"[", "T_ARR_BEGIN", nil}, {"]", "T_ARR_END", nil},
	{"true", "T_BOOLEAN", glua.LTrue}, {"false", "T_BOOLEAN", glua.LFalse}, {"null", "T_NULL", jsonNull},
}

func (d *jsonDecoder) advance() {
	d.spend(stepsPerLibraryCall)
	rest := strings.TrimLeft(d.text[d.offset:], " \t\r\n")
	d.offset = len(d.text) - len(rest)
	d.start, d.scalar = d.offset, nil
	for _, word := range jsonWords {
		if strings.HasPrefix(rest, word.text) {
			d.kind, d.scalar, d.offset = word.kind, word.value, d.offset+len(word.text)
			return
		}
	}
	switch {
	case rest == "":
		d.kind = "T_END"
	case rest[0] == '"':
		if d.kind = d.unquote(); d.scalar == nil {
			d.start = d.offset
		}
	default:
		d.kind = d.readNumber(rest)
	}
}

// readNumber takes the longest prefix that C's strtod would, as cjson does.
func (d *jsonDecoder) readNumber(rest string) (kind string) {
	const longest = 400 // more digits than can matter to all but a contrived number
	rest = rest[:min(len(rest), longest)]
	end := len(rest) - len(strings.TrimLeft(rest, "0123456789+-.abcdefinptxyABCDEFINPTXY"))
	signed := rest[0] == '-' || rest[0] == '+'
	for ; end > 0 && rest[0] != '.'; end-- {
		if n, ok := d.parseNumber(rest[:end]); ok {
			d.scalar, d.offset = glua.LNumber(n), d.offset+end
			return "T_NUMBER"
		}
	}
	if signed {
		return "invalid number"
	}
	return "invalid token"
}

func (d *jsonDecoder) unquote() (kind string) {
	out := d.builder()
	for d.offset++; ; {
		rest := d.text[d.offset:]
		plain := strings.IndexAny(rest, `"\`)
		if plain < 0 {
			d.offset = len(d.text)
			return "unexpected end of string"
		}
		d.spend(1)
		out.add(rest[:plain])
		if rest, d.offset = rest[plain:], d.offset+plain; rest[0] == '"' {
			d.scalar, d.offset = out.value(), d.offset+1
			return "T_STRING"
		}
		if strings.HasPrefix(rest, `\u`) {
			r, length := unicodeEscape(rest)
			if length == 0 {
				return "invalid unicode escape code"
			}
			out.add(string(r))
			d.offset += length
		} else if i := strings.IndexAny(jsonEscapes, rest[1:min(2, len(rest))]); i >= 0 {
			out.addByte(jsonEscaped[i])
			d.offset += 2
		} else {
			return "invalid escape code"
		}
	}
}

// unicodeEscape reads \uXXXX, or a surrogate pair of them. Its length is zero if it cannot.
func unicodeEscape(s string) (r rune, length int) {
	const size = len(`\uXXXX`)
	unit := func(s string) rune {
		if len(s) >= size && strings.HasPrefix(s, `\u`) {
			if n, err := strconv.ParseUint(s[2:size], 16, 16); err == nil {
				return rune(n)
			}
		}
		return -1
	}
	if r = unit(s); r < 0 {
		return 0, 0
	} else if !utf16.IsSurrogate(r) {
		return r, size
	}
	if r = utf16.DecodeRune(r, unit(s[size:])); r == utf8.RuneError {
		return 0, 0
	}
	return r, 2 * size
}
