package lua

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/third_party/gopher-lua/ast"
)

// rewrite returns a chunk that takes the operators as its arguments, and returns the
// script as a function. In that function:
//
//	a .. b .. c        is  concat(a, b, c)
//	t[k] = v           is  store(t, k, v)
//	t[k],  a < b       are t[scan(k)],  a < scan(b)
//	{[k] = v}          is  made({[key(k)] = v})
//	function() end     is  made(function() end)
//	...                is  spread(...)
//	#t,  a % b         are length(t),  modulo(a, b)
//	for i = a, b do    is  for i = bound(a), bound(b) do
//
// The operators are locals whose names no script can spell. It panics with a syntax error.
func rewrite(chunk []ast.Stmt, cost *budget) []ast.Stmt {
	r := rewriter{cost: cost, constants: map[string]bool{}}
	script := r.function(&ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: chunk})
	names := make([]string, len(operators))
	for i, operator := range operators {
		names[i] = operator.name
	}
	return []ast.Stmt{
		&ast.LocalAssignStmt{Names: names, Exprs: []ast.Expr{&ast.Comma3Expr{}}},
		&ast.ReturnStmt{Exprs: []ast.Expr{script}},
	}
}

type rewriter struct {
	cost      *budget
	depth     int
	constants map[string]bool
	// functions and breaks count those seen so far.
	functions, breaks int
	// locals is how many names are in scope, and nesting in how many functions we are.
	locals, nesting int
	// mentionsArg and usesDots are about the function in hand.
	mentionsArg, usesDots bool
}

// at gives a new node the line of the one that it replaces.
func at[N ast.PositionHolder](old ast.PositionHolder, node N) N {
	node.SetLine(old.Line())
	node.SetLastLine(old.LastLine())
	return node
}

func name(old ast.PositionHolder, name string) ast.Expr { return at(old, &ast.IdentExpr{Value: name}) }

// apply calls an operator with one value from each argument, for one result.
func apply(old ast.PositionHolder, operator string, args ...ast.Expr) ast.Expr {
	keepOneValue(args[len(args)-1])
	return at(old, &ast.FuncCallExpr{Func: name(old, operator), Args: args, AdjustRet: true})
}

// keepOneValue and hasManyValues are for rewritten expressions, in which only a call can have many.
func keepOneValue(e ast.Expr) {
	if call, ok := e.(*ast.FuncCallExpr); ok {
		call.AdjustRet = true
	}
}

func hasManyValues(e ast.Expr) bool {
	call, ok := e.(*ast.FuncCallExpr)
	return ok && !call.AdjustRet
}

func (r *rewriter) enter(node ast.PositionHolder) {
	if r.depth++; r.depth > maxDepth {
		panic(passedLimit(syntaxError(node.Line(), "chunk has too many syntax levels")))
	}
	// Any node may need a name, a local's or an operator's. The compiler looks for it in
	// every block around, and again for each function through which it is passed down.
	r.cost.spend((r.locals + r.depth) * r.nesting / namesSearchedPerStep)
}

func (r *rewriter) leave() { r.depth-- }

// constant makes each new constant dearer than the last, which bounds how many there are.
func (r *rewriter) constant(text string) {
	r.constants[text] = true
	r.cost.spend(len(r.constants) / 4)
}

func (r *rewriter) block(stmts []ast.Stmt) (rewritten []ast.Stmt) {
	defer func(outer int) { r.locals = outer }(r.locals)
	for _, s := range stmts {
		// "local function f" differs from "local f = function" only in having a last line.
		if local, ok := s.(*ast.LocalAssignStmt); ok && local.LastLine() != 0 {
			r.locals++
			rewritten = append(rewritten, at(s, &ast.LocalAssignStmt{Names: local.Names}))
			s = at(s, &ast.AssignStmt{Lhs: []ast.Expr{name(s, local.Names[0])}, Rhs: local.Exprs})
		}
		functions, breaks := r.functions, r.breaks
		switch s = r.statement(s); s.(type) {
		case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
			if r.functions > functions && r.breaks > breaks {
				s = r.closingUpvalues(s)
			}
		}
		rewritten = append(rewritten, s)
	}
	return rewritten
}

// closingUpvalues mends gopher-lua's break, which can leave a closure pointing at a
// local's slot after that has been reused. A block whose own local is captured closes
// every upvalue above it at its end, so this returns:
//
//	do local x; if false then x = function() return x end end; LOOP end
func (r *rewriter) closingUpvalues(loop ast.Stmt) ast.Stmt {
	const x = "(captured)"
	r.cost.allocate(bytesPerFunction)
	capture := at(loop, &ast.FunctionExpr{ParList: new(ast.ParList), Stmts: []ast.Stmt{at(loop, &ast.ReturnStmt{Exprs: []ast.Expr{name(loop, x)}})}})
	return at(loop, &ast.DoBlockStmt{Stmts: []ast.Stmt{
		at(loop, &ast.LocalAssignStmt{Names: []string{x}}),
		at(loop, &ast.IfStmt{Condition: at(loop, new(ast.FalseExpr)), Then: []ast.Stmt{assign(loop, name(loop, x), capture)}}),
		loop,
	}})
}

func (r *rewriter) statement(s ast.Stmt) ast.Stmt {
	r.enter(s)
	defer r.leave()
	switch s := s.(type) {
	case *ast.AssignStmt:
		return r.assignment(s)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: at(s, &ast.StringExpr{Value: s.Name.Method})})
			s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
		}
		return r.assignment(at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}}))
	case *ast.LocalAssignStmt:
		r.expressions(s.Exprs)
		r.locals += len(s.Names)
	case *ast.FuncCallStmt:
		s.Expr = r.expression(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.block(s.Stmts)
	case *ast.WhileStmt:
		s.Condition, s.Stmts = r.expression(s.Condition), r.block(s.Stmts)
	case *ast.RepeatStmt:
		s.Condition, s.Stmts = r.expression(s.Condition), r.block(s.Stmts)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = r.expression(s.Condition), r.block(s.Then), r.block(s.Else)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = r.bound(s.Init, "initial value"), r.bound(s.Limit, "limit"), r.bound(s.Step, "step")
		s.Stmts = r.block(s.Stmts)
	case *ast.GenericForStmt:
		r.expressions(s.Exprs)
		r.locals += len(s.Names)
		s.Stmts = r.block(s.Stmts)
		r.locals -= len(s.Names)
	case *ast.ReturnStmt:
		r.expressions(s.Exprs)
		// A call that stands alone is a tail call, and copies nothing.
		if last := len(s.Exprs) - 1; last > 0 && hasManyValues(s.Exprs[last]) {
			s.Exprs[last] = spread(s.Exprs[last])
		}
	case *ast.BreakStmt:
		r.breaks++
	default:
		panic(syntaxError(s.Line(), "unknown statement"))
	}
	return s
}

func spread(list ...ast.Expr) ast.Expr {
	return at(list[0], &ast.FuncCallExpr{Func: name(list[0], opSpread), Args: list})
}

func (r *rewriter) bound(e ast.Expr, role string) ast.Expr {
	if e == nil {
		return nil
	}
	e = r.expression(e)
	if _, ok := e.(*ast.NumberExpr); ok {
		return e
	}
	return apply(e, opBound, at(e, &ast.StringExpr{Value: role}), e)
}

// assignment evaluates everything into new locals first, unless it is simple. gopher-lua
// would overwrite v too soon in "v = (a or b) and v or c".
func (r *rewriter) assignment(s *ast.AssignStmt) ast.Stmt {
	r.expressions(s.Rhs)
	for _, target := range s.Lhs {
		if field, ok := target.(*ast.AttrGetExpr); ok {
			field.Object, field.Key = r.expression(field.Object), r.expression(field.Key)
		} else {
			r.expression(target)
		}
	}
	if _, logical := s.Rhs[0].(*ast.LogicalOpExpr); len(s.Lhs) == 1 && len(s.Rhs) == 1 && !logical {
		return assign(s, s.Lhs[0], s.Rhs[0])
	}
	var stmts, stores []ast.Stmt
	values := at(s, &ast.LocalAssignStmt{Exprs: s.Rhs})
	for i, target := range s.Lhs {
		table, key, value := fmt.Sprint("(table)", i), fmt.Sprint("(key)", i), fmt.Sprint("(value)", i)
		if field, ok := target.(*ast.AttrGetExpr); ok {
			stmts = append(stmts, at(s, &ast.LocalAssignStmt{Names: []string{table, key}, Exprs: []ast.Expr{field.Object, field.Key}}))
			field.Object, field.Key = name(s, table), name(s, key)
		}
		values.Names = append(values.Names, value)
		stores = append(stores, assign(s, target, name(s, value)))
	}
	slices.Reverse(stores) // as Lua does
	return at(s, &ast.DoBlockStmt{Stmts: append(append(stmts, values), stores...)})
}

func assign(s ast.Stmt, target, value ast.Expr) ast.Stmt {
	if field, ok := target.(*ast.AttrGetExpr); ok {
		return at(s, &ast.FuncCallStmt{Expr: apply(s, opStore, field.Object, field.Key, value)})
	}
	return at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}})
}

func (r *rewriter) expressions(list []ast.Expr) {
	for i, e := range list {
		list[i] = r.expression(e)
	}
}

func (r *rewriter) expression(e ast.Expr) ast.Expr {
	r.enter(e)
	defer r.leave()
	switch e := e.(type) {
	case *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr:
	case *ast.IdentExpr:
		r.mentionsArg = r.mentionsArg || e.Value == "arg"
		r.constant(e.Value)
	case *ast.StringExpr:
		r.constant(e.Value)
	case *ast.NumberExpr:
		r.number(e)
	case *ast.Comma3Expr:
		if r.usesDots = true; !e.AdjustRet {
			return spread(e)
		}
	case *ast.AttrGetExpr:
		e.Object, e.Key = r.expression(e.Object), scanned(r.expression(e.Key))
	case *ast.TableExpr:
		return r.table(e)
	case *ast.FunctionExpr:
		return apply(e, opMade, r.function(e))
	case *ast.FuncCallExpr:
		if e.Func != nil {
			e.Func = r.expression(e.Func)
		} else {
			r.constant(e.Method)
			e.Receiver = r.expression(e.Receiver)
		}
		r.expressions(e.Args)
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs)
	case *ast.RelationalOpExpr:
		if e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs); !isShort(e.Lhs) {
			e.Rhs = scanned(e.Rhs)
		}
	case *ast.StringConcatOpExpr:
		return r.concatenation(e)
	case *ast.ArithmeticOpExpr:
		if e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs); e.Operator == "%" {
			return apply(e, opModulo, e.Lhs, e.Rhs)
		}
	case *ast.UnaryMinusOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expression(e.Expr)
	case *ast.UnaryLenOpExpr:
		return apply(e, opLength, r.expression(e.Expr))
	default:
		panic(syntaxError(e.Line(), "unknown expression"))
	}
	return e
}

// number respells a literal in hexadecimal, which is always quick to read again.
// gopher-lua would also take 010 for octal.
func (r *rewriter) number(e *ast.NumberExpr) {
	f, ok := r.cost.parseNumber(e.Value)
	if !ok {
		panic(syntaxError(e.Line(), "malformed number near '%s'", e.Value))
	}
	if e.Value = strconv.FormatFloat(f, 'x', -1, 64); math.IsInf(f, 0) {
		e.Value = "inf"
	}
	r.constant(e.Value)
}

func (r *rewriter) function(f *ast.FunctionExpr) *ast.FunctionExpr {
	r.functions++
	r.cost.allocate(bytesPerFunction)
	outer := *r
	r.locals, r.nesting, r.mentionsArg, r.usesDots = r.locals+len(f.ParList.Names), r.nesting+1, false, false
	f.Stmts = r.block(f.Stmts)
	if isScript := outer.nesting == 0; f.ParList.HasVargs && r.mentionsArg && !isScript {
		f.Stmts = slices.Insert(f.Stmts, 0, r.declareArg(f))
	}
	r.locals, r.nesting, r.mentionsArg, r.usesDots = outer.locals, outer.nesting, r.mentionsArg || outer.mentionsArg, outer.usesDots
	return f
}

// declareArg is Lua 5.1's local "arg": the extra arguments of a function that never says "...".
func (r *rewriter) declareArg(f *ast.FunctionExpr) ast.Stmt {
	arg := at(f, &ast.LocalAssignStmt{Names: []string{"arg"}})
	if !r.usesDots {
		arg.Exprs = []ast.Expr{at(f, &ast.FuncCallExpr{Func: name(f, opPack), Args: []ast.Expr{at(f, new(ast.Comma3Expr))}})}
	}
	return arg
}

func (r *rewriter) table(t *ast.TableExpr) ast.Expr {
	for _, field := range t.Fields {
		if field.Key != nil {
			field.Key = r.expression(field.Key)
			if _, isName := field.Key.(*ast.StringExpr); !isName || !isShort(field.Key) {
				field.Key = apply(t, opKey, field.Key)
			}
		}
		field.Value = r.expression(field.Value)
	}
	return apply(t, opMade, t)
}

func (r *rewriter) concatenation(first *ast.StringConcatOpExpr) ast.Expr {
	var parts []ast.Expr
	var rest ast.Expr = first
	for link, ok := first, true; ok; link, ok = rest.(*ast.StringConcatOpExpr) {
		parts, rest = append(parts, r.expression(link.Lhs)), link.Rhs
	}
	return apply(first, opConcat, append(parts, r.expression(rest))...)
}

func scanned(e ast.Expr) ast.Expr {
	if isShort(e) {
		return e
	}
	return apply(e, opScan, e)
}

// isShort reports whether an expression is certainly not a long string.
func isShort(e ast.Expr) bool {
	if s, ok := e.(*ast.StringExpr); ok {
		return len(s.Value) <= maxNameBytes
	}
	_, constant := e.(ast.ConstExpr)
	return constant
}
