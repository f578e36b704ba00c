package lua

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/third_party/gopher-lua/ast"
	"github.com/tallyhouse/tallyhouse/third_party/gopher-lua/parse"
)

// KeyFinder is given the arguments of a redis.call, the command's name first. Each is its text if the source
// spells that out, and otherwise nil. If more is set, any number of others may follow.
// It returns the places of the keys, some of which may lie beyond the arguments, or false if it cannot tell.
type KeyFinder func(args [][]byte, more bool) (places []int, ok bool)

// KeepsToKeys reports that a script's source shows that every key which it uses is one of KEYS. It follows
// keys through variables, loops over KEYS, and the parameters of functions that are only called by name.
// If in doubt it reports false: variables with one name count as one, and what passes through a table is unknown.
func KeepsToKeys(source []byte, find KeyFinder) (keeps bool) {
	defer func() { keeps = recover() == nil && keeps }() // as in compile, a panic is a script that is refused
	source = withoutShebang(source)
	checkTokens(source, new(budget))
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if err != nil {
		return false
	}
	s := survey{names: map[string]*variable{}}
	s.block(chunk)
	for _, name := range []string{"redis", "KEYS", "_G"} {
		if s.of(name).escapes {
			return false
		}
	}
	for _, name := range []string{"KEYS", "unpack", "ipairs", "pairs"} {
		if len(s.of(name).sources) > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(s.redisCalls, func(args []ast.Expr) bool { return !s.namesOnlyKeys(args, find) })
}

// survey is what a script does with each name, in any order and in any scope.
type survey struct {
	names      map[string]*variable
	redisCalls [][]ast.Expr
}

type variable struct {
	sources []source
	// calls are the arguments with which it is called. escapes means that it is used in some way that is not followed.
	calls   [][]ast.Expr
	escapes bool
	// checked is set once its sources are being checked. If any is no key, the whole answer is false.
	checked bool
}

// source is where a variable gets a value: from a place in a list of expressions, or in the arguments of a function.
// The zero source may give anything.
type source struct {
	list     []ast.Expr
	function *variable
	place    int
	known    bool
}

func (s *survey) of(name string) *variable {
	if s.names[name] == nil {
		s.names[name] = new(variable)
	}
	return s.names[name]
}

func (s *survey) bind(name string, from source) {
	s.of(name).sources = append(s.of(name).sources, from)
}

func (s *survey) namesOnlyKeys(args []ast.Expr, find KeyFinder) bool {
	texts := make([][]byte, len(args))
	for i, arg := range args {
		switch arg := arg.(type) {
		case *ast.StringExpr:
			texts[i] = []byte(arg.Value)
		case *ast.NumberExpr:
			texts[i] = []byte(arg.Value)
		}
	}
	places, ok := find(texts, len(args) > 0 && spreads(args[len(args)-1]))
	return ok && !slices.ContainsFunc(places, func(place int) bool { return !s.isKeyAt(args, place) })
}

func spreads(e ast.Expr) bool {
	_, dots := e.(*ast.Comma3Expr)
	return dots || hasManyValues(e)
}

// isKeyAt is isKey for one of the values that a list gives.
func (s *survey) isKeyAt(list []ast.Expr, place int) bool {
	if place < len(list) {
		return s.isKey(list[place])
	}
	return len(list) == 0 || !spreads(list[len(list)-1]) || s.isKey(list[len(list)-1])
}

// isKey reports that each of an expression's values is one of KEYS, or else nil or false, which name no key.
func (s *survey) isKey(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.NilExpr, *ast.FalseExpr:
		return true
	case *ast.AttrGetExpr:
		return isName(e.Object, "KEYS")
	case *ast.FuncCallExpr:
		return isCallOnKeys(e, "unpack")
	case *ast.LogicalOpExpr:
		return (e.Operator == "and" || s.isKey(e.Lhs)) && s.isKey(e.Rhs)
	case *ast.IdentExpr:
		v := s.of(e.Value)
		if v.checked {
			return true
		}
		v.checked = true
		return len(v.sources) > 0 && !slices.ContainsFunc(v.sources, func(from source) bool { return !s.givesKey(from) })
	}
	return false
}

func (s *survey) givesKey(from source) bool {
	f := from.function
	if f == nil {
		return from.known && s.isKeyAt(from.list, from.place)
	}
	return !f.escapes && len(f.sources) == 1 && !slices.ContainsFunc(f.calls, func(args []ast.Expr) bool { return !s.isKeyAt(args, from.place) })
}

func isName(e ast.Expr, name string) bool {
	ident, ok := e.(*ast.IdentExpr)
	return ok && ident.Value == name
}

func isCallOnKeys(e ast.Expr, function string) bool {
	call, ok := e.(*ast.FuncCallExpr)
	return ok && isName(call.Func, function) && len(call.Args) > 0 && isName(call.Args[0], "KEYS")
}

// fieldOfRedis returns "call" for redis.call, and "" for what is no plain field of redis.
func fieldOfRedis(e ast.Expr) string {
	if attr, ok := e.(*ast.AttrGetExpr); ok && isName(attr.Object, "redis") {
		if field, ok := attr.Key.(*ast.StringExpr); ok {
			return field.Value
		}
	}
	return ""
}

func runsCommand(e ast.Expr) bool { return fieldOfRedis(e) == "call" || fieldOfRedis(e) == "pcall" }

func (s *survey) block(stmts []ast.Stmt) {
	for _, stmt := range stmts {
		s.statement(stmt)
	}
}

func (s *survey) statement(stmt ast.Stmt) {
	switch stmt := stmt.(type) {
	case *ast.AssignStmt:
		s.assign(stmt.Lhs, stmt.Rhs)
	case *ast.LocalAssignStmt:
		targets := make([]ast.Expr, len(stmt.Names))
		for i, name := range stmt.Names {
			targets[i] = &ast.IdentExpr{Value: name}
		}
		s.assign(targets, stmt.Exprs)
	case *ast.FuncDefStmt:
		if stmt.Name.Func == nil {
			s.bind("self", source{})
			s.use(stmt.Name.Receiver, stmt.Func)
		} else {
			s.assign([]ast.Expr{stmt.Name.Func}, []ast.Expr{stmt.Func})
		}
	case *ast.FuncCallStmt:
		s.use(stmt.Expr)
	case *ast.ReturnStmt:
		s.use(stmt.Exprs...)
	case *ast.DoBlockStmt:
		s.block(stmt.Stmts)
	case *ast.WhileStmt:
		s.use(stmt.Condition)
		s.block(stmt.Stmts)
	case *ast.RepeatStmt:
		s.use(stmt.Condition)
		s.block(stmt.Stmts)
	case *ast.IfStmt:
		s.use(stmt.Condition)
		s.block(stmt.Then)
		s.block(stmt.Else)
	case *ast.NumberForStmt:
		s.bind(stmt.Name, source{})
		s.use(stmt.Init, stmt.Limit, stmt.Step)
		s.block(stmt.Stmts)
	case *ast.GenericForStmt:
		first := stmt.Exprs[0]
		overKeys := len(stmt.Exprs) == 1 && (isCallOnKeys(first, "ipairs") || isCallOnKeys(first, "pairs")) && len(first.(*ast.FuncCallExpr).Args) == 1
		for i, name := range stmt.Names {
			s.bind(name, source{known: overKeys && i == 1})
		}
		if !overKeys {
			s.use(stmt.Exprs...)
		}
		s.block(stmt.Stmts)
	}
}

func (s *survey) assign(targets, values []ast.Expr) {
	if ident, ok := targets[0].(*ast.IdentExpr); ok && len(targets) == 1 && len(values) == 1 {
		if isName(values[0], ident.Value) { // as in local redis = redis
			return
		}
		if function, ok := values[0].(*ast.FunctionExpr); ok {
			s.bind(ident.Value, source{})
			s.function(function, s.of(ident.Value))
			return
		}
	}
	for i, target := range targets {
		switch target := target.(type) {
		case *ast.IdentExpr:
			s.bind(target.Value, source{list: values, place: i, known: true})
		case *ast.AttrGetExpr:
			s.use(target.Object, target.Key)
		}
	}
	s.use(values...)
}

// function takes one that is bound to a variable, or to none.
func (s *survey) function(f *ast.FunctionExpr, bound *variable) {
	for i, name := range f.ParList.Names {
		s.bind(name, source{function: bound, place: i})
	}
	s.block(f.Stmts)
}

func (s *survey) use(exprs ...ast.Expr) {
	for _, e := range exprs {
		switch e := e.(type) {
		case *ast.IdentExpr:
			s.of(e.Value).escapes = true
		case *ast.AttrGetExpr:
			if !isName(e.Object, "KEYS") && (fieldOfRedis(e) == "" || runsCommand(e)) {
				s.use(e.Object)
			}
			s.use(e.Key)
		case *ast.FuncCallExpr:
			s.call(e)
		case *ast.FunctionExpr:
			s.function(e, nil)
		case *ast.TableExpr:
			for _, field := range e.Fields {
				s.use(field.Key, field.Value)
			}
		case *ast.LogicalOpExpr:
			s.use(e.Lhs, e.Rhs)
		case *ast.RelationalOpExpr:
			s.use(e.Lhs, e.Rhs)
		case *ast.StringConcatOpExpr:
			s.use(e.Lhs, e.Rhs)
		case *ast.ArithmeticOpExpr:
			s.use(e.Lhs, e.Rhs)
		case *ast.UnaryMinusOpExpr:
			s.use(e.Expr)
		case *ast.UnaryNotOpExpr:
			s.use(e.Expr)
		case *ast.UnaryLenOpExpr:
			if !isName(e.Expr, "KEYS") {
				s.use(e.Expr)
			}
		}
	}
}

func (s *survey) call(call *ast.FuncCallExpr) {
	args := call.Args
	switch ident, byName := call.Func.(*ast.IdentExpr); {
	case isCallOnKeys(call, "unpack"):
		args = args[1:]
	case byName:
		s.of(ident.Value).calls = append(s.of(ident.Value).calls, args)
	case runsCommand(call.Func):
		s.redisCalls = append(s.redisCalls, args)
	default:
		s.use(call.Func, call.Receiver)
	}
	s.use(args...)
}
