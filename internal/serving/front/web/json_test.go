package web

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"
)

func FuzzJSONIsReadAndWrittenAsTheLibraryDoes(f *testing.F) {
	for _, seed := range []string{
		`{}`, ` null `, `[1]`, `7`, `"a"`, `"a"b"`, `"`, `"a\"`, "\"\n\"", `{"key":"a","n":1}`, "\t{ \"a\" :\r\n-1e3 , \"a\" : true }\n",
		`{"\u006b\"":"}\\","checks":[{"op":"]"},[]],"<":{"b":null,"a":{}}}`, `{"a":[ {"b":[1]} , null,{}],"c":[],"d":[7],"e":null}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var got arguments
		var want map[string]json.RawMessage
		err, wantErr := parse(body, func(args arguments) error { got = args; return nil }), json.Unmarshal(body, &want)
		if (err == nil) != (wantErr == nil) || err == nil && utf8.Valid(body) && !reflect.DeepEqual(got, arguments(want)) {
			t.Errorf("read %s, %v, and not %s, %v", got, err, want, wantErr)
		}
		for _, value := range got {
			var wantList []arguments
			if list, ok := objectsIn(value); ok != (json.Unmarshal(value, &wantList) == nil) || ok && len(list)+len(wantList) > 0 && !reflect.DeepEqual(list, wantList) {
				t.Errorf("listed %s, %v, and not %s", list, ok, wantList)
			}
		}
		var s string
		if text, ok := unquote(body); ok != (json.Unmarshal(body, &s) == nil) || utf8.Valid(body) && string(text) != s {
			t.Errorf("unquoted %q, %v, and not %q", text, ok, s)
		}
		var value any
		json.Unmarshal(body, &value)
		value = object{"value": value, "length": int64(-len(body)), "list": make([]object, len(body)%3), "two": []object{{"a": value}, {}}}
		if want, _ := json.Marshal(value); !bytes.Equal(appendJSON(nil, value), want) {
			t.Errorf("wrote %s, and not %s", appendJSON(nil, value), want)
		}
	})
}
