package lua

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
	"github.com/tallyhouse/tallyhouse/third_party/gopher-lua/parse"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// MaxSourceBytes and MaxTokens bound the parser, which cannot be made to pay as it
	// goes. The longest rate limiter that we know has 2,300 bytes and 500 tokens.
	MaxSourceBytes = 64 << 10
	MaxTokens      = 8192
	// maxNameBytes bounds the hashing of a global's or a method's name.
	maxNameBytes = 255

	stepsPerToken    = 20
	bytesPerToken    = 128
	bytesPerFunction = 20 << 10 // the compiler's buffers

	namesSearchedPerStep = 16

	chunkName = "user_script"
)

// program is a compiled script, or the reason that there is none. It never changes.
type program struct {
	proto          *glua.FunctionProto
	assignsGlobals bool
	cost           budget
	failure        command.Reply
	// tooLarge says that the failure is one of our limits, and not a mistake in the script.
	tooLarge bool
}

// passedLimit is the compiler's panic for a script that is too large in some way.
type passedLimit string

// Check returns nil if a script compiles, and otherwise the error for its sender.
func Check(source []byte) command.Reply { return compile(source).failure }

func compile(source []byte) (p *program) {
	p = new(program)
	defer func() {
		switch cause := recover(); {
		case p.cost.stopped != "":
			p.tooLarge = true
			p.fail(chunkName + ": the script is too complex")
		case cause != nil:
			_, p.tooLarge = cause.(passedLimit)
			p.fail(fmt.Sprint(cause))
		}
	}()
	if len(source) > MaxSourceBytes {
		panic(passedLimit(fmt.Sprintf("%s: the script is longer than %d KiB", chunkName, MaxSourceBytes>>10)))
	}
	p.cost.allocate(2 * len(source))
	p.cost.spend(len(source) / 2)
	source = withoutShebang(source)
	checkTokens(source, &p.cost)
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if err == nil {
		p.proto, err = glua.Compile(rewrite(chunk, &p.cost), chunkName)
	}
	switch err := err.(type) {
	case nil:
		p.trim(p.proto)
	case *parse.Error:
		if err.Pos.Line == parse.EOF {
			err.Pos.Line, err.Token = 1+bytes.Count(source, []byte("\n")), "<eof>"
		}
		panic(syntaxError(err.Pos.Line, "unexpected symbol near '%s'", err.Token))
	case *glua.CompileError:
		text := syntaxError(err.Line, "%s", err.Message)
		if strings.Contains(err.Message, "too ") || strings.Contains(err.Message, "overflow") {
			panic(passedLimit(text)) // on locals, registers or upvalues
		}
		panic(text)
	default:
		panic(err)
	}
	return p
}

// trim gives back the compiler's buffers, and notes whether the code assigns to a global.
func (p *program) trim(f *glua.FunctionProto) {
	f.Code, f.DbgSourcePositions, f.Constants = slices.Clone(f.Code), slices.Clone(f.DbgSourcePositions), slices.Clone(f.Constants)
	f.FunctionPrototypes, f.DbgLocals, f.DbgCalls = slices.Clone(f.FunctionPrototypes), nil, nil
	const operandBits = 26
	for _, instruction := range f.Code {
		p.assignsGlobals = p.assignsGlobals || int(instruction>>operandBits) == glua.OP_SETGLOBAL
	}
	for _, inner := range f.FunctionPrototypes {
		p.trim(inner)
	}
}

func (p *program) fail(reason string) {
	p.failure = errorReply("ERR Error compiling script (new function): " + reason)
}

func syntaxError(line int, format string, args ...any) string {
	return fmt.Sprintf("%s:%d: %s", chunkName, line, fmt.Sprintf(format, args...))
}

// withoutShebang drops a first line of "#!lua flags=...", and keeps the others' numbers.
func withoutShebang(source []byte) []byte {
	if end := bytes.IndexByte(source, '\n'); end > 0 && bytes.HasPrefix(source, []byte("#!lua")) {
		return source[end:]
	}
	return source
}

func checkTokens(source []byte, cost *budget) {
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), chunkName), new(parse.Lexer)
	for range MaxTokens + 1 {
		token, err := scanner.Scan(lexer)
		switch {
		case err != nil || token.Type == parse.EOF: // the parser stops there too
			return
		case token.Type == parse.T2Colon: // not in Lua 5.1
			panic(syntaxError(token.Pos.Line, "unexpected symbol near '%s'", token.Str))
		case token.Type == parse.TIdent && len(token.Str) > maxNameBytes:
			panic(passedLimit(syntaxError(token.Pos.Line, "a name is longer than %d bytes", maxNameBytes)))
		}
		cost.spend(stepsPerToken)
		cost.allocate(bytesPerToken)
	}
	panic(passedLimit(fmt.Sprintf("%s: the script has more than %d tokens", chunkName, MaxTokens)))
}
