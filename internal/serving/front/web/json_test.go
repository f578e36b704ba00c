package web

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"unicode/utf8"
)

func FuzzJSONIsReadAndWrittenAsTheLibraryDoes(f *testing.F) {
	for _, seed := range []string{
		`{}`, ` null `, `[1]`, `7`, `"a"`, `"a"b"`, `"`, `"a\"`, "\"\n\"", `{"key":"a","n":1}`, "\t{ \"a\" :\r\n-1e3 , \"a\" : true }\n",
		`{"\u006b\"":"}\\","checks":[{"op":"]"},[]],"<":{"b":null,"a":{}}}`, `{"a":[ {"b":[1]} , null,{}],"c":[],"d":[7],"e":null}`,
		`{"checks":[{"n":1},{"n":1,"\u006e":2}]}`, `{"checks":[{"n":1},{"n":{"n":1,"n":2}}]}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var got arguments
		var want map[string]json.RawMessage
		err, wantErr := parse(body, func(args arguments) error { got = args; return nil }), json.Unmarshal(body, &want)
		if err == errTwice {
			if !repeatsAField(body) {
				t.Errorf("no field of %s comes twice", body)
			}
		} else if err == nil && utf8.Valid(body) && repeatsAField(body) || (err == nil) != (wantErr == nil) || err == nil && utf8.Valid(body) && !reflect.DeepEqual(got, arguments(want)) {
			t.Errorf("read %s, %v, and not %s, %v", got, err, want, wantErr)
		}
		for _, value := range got {
			var wantList []arguments
			list, err := checksIn(value)
			if err == errTwice && !repeatsAFieldInList(value) || err == nil && utf8.Valid(value) && repeatsAFieldInList(value) {
				t.Errorf("listed %s with the error %v", value, err)
			}
			if ok := err == nil; err != errTwice && ok != (json.Unmarshal(value, &wantList) == nil) || ok && len(list)+len(wantList) > 0 && !reflect.DeepEqual(list, wantList) {
				t.Errorf("listed %s, %v, and not %s", list, err, wantList)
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

// repeatsAField takes valid JSON.
func repeatsAField(body []byte) bool {
	d := json.NewDecoder(bytes.NewReader(body))
	if first, _ := d.Token(); first != json.Delim('{') {
		return false
	}
	seen := map[any]bool{}
	for d.More() {
		name, _ := d.Token()
		if seen[name] {
			return true
		}
		seen[name] = true
		d.Decode(new(json.RawMessage))
	}
	return false
}

func repeatsAFieldInList(value []byte) bool {
	var items []json.RawMessage
	json.Unmarshal(value, &items)
	return slices.ContainsFunc(items, func(item json.RawMessage) bool { return repeatsAField(item) })
}

func TestNoRequestTakesAFieldTwice(t *testing.T) {
	f := start(t, nil)
	f.expect(`POST /v1/set {"key":"k","value":100}`, 200, "")
	for _, request := range []string{
		`POST /v1/debit {"key":"k","n":30,"n":0}`,
		`POST /v1/debit {"key":"other","k\u0065y":"k","n":30}`,
		`POST /v1/spend {"key":"k","n":30,"n":1}`,
		`POST /v1/plan {"name":"pro","allowance":1,"allowance":2}`,
		`POST /v1/all {"checks":[],"checks":[{"op":"debit","key":"k","n":30}]}`,
		`POST /v1/all {"checks":[{"op":"debit","key":"k","n":30,"n":1}]}`,
		`POST /v1/hold {"name":"h","ttl_ms":1000,"checks":[{"op":"debit","key":"k","n":30,"n":1}]}`,
		`POST /v1/close {"name":"h","checks":[{"op":"debit","key":"k","n":30,"n":1}]}`,
		`POST /v1/charge {"path":"acme","cost":30,"cost":0}`,
	} {
		f.expect(request, 400, "twice")
	}
	f.expect("GET /v1/get?key=k", 200, `"value":100`)
}
