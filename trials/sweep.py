import sys,time,os,numpy as np,multiprocessing as mp
import model
def f(a): return model.run(*a)
def sweep(base,vs,n=4,s0=0,procs=20):
    cs=[base|v for v in vs]; t=time.time()
    for c in cs: model.data(c.get("d","dist"),(model.ROWS[c.get("row","peak")]|c).get("uneven",0))
    model.run(cs[0]|dict(warm=1,win=9,limit=0,lanes=20),0)
    with mp.Pool(procs) as p: r=p.map(f,[(c,s0+s) for c in cs for s in range(n)],1)
    print("base",base)
    for i,v in enumerate(vs):
        x=r[i*n:i*n+n]; print(f"{' '.join(f'{k}={u}' for k,u in v.items()):52}"," ".join(f"{k} {np.mean([y[k] for y in x]):.2f}" for k in x[0]),f"±{np.std([y['p1'] for y in x])/n**.5:.2f}")
    print(f"{time.time()-t:.0f}s",time.strftime("%T"),flush=True)
def each(**k): return [{a:x} for a,xs in k.items() for x in xs]
def es(base,space,gens=12,pop=40,ftmax=1.35,rows=({},),procs=20):
    """Log-space evolution strategy; space maps a name to (start, log sigma)."""
    ks=list(space); mu=np.log([abs(space[k][0]) for k in ks]); sign=np.sign([space[k][0] for k in ks]); sg=np.array([space[k][1] for k in ks]); rng=np.random.default_rng(1)
    for r in rows: c=base|r; model.data(c.get("d","dist"),(model.ROWS[c.get("row","peak")]|c).get("uneven",0))
    model.run(base|dict(warm=1,win=9,limit=0,lanes=20),0)
    with mp.Pool(procs) as p:
      for g in range(gens):
        z=rng.standard_normal((pop//2,len(ks))); z=np.vstack([z,-z])
        r=p.map(f,[(base|row|dict(zip(ks,sign*np.exp(mu+sg*x))),100+g) for x in z for row in rows],1)
        sc=np.array([np.log(x["p1"]+1)-.4*max(np.log(x["ft"]/FT[row.get("row","peak")]),0)-.1*max(np.log(x["pause"]/(4 if row.get("row")=="hands" else 1.5)),0) for x,row in zip(r,rows*pop)]).reshape(pop,-1).mean(1)
        o=np.argsort(-sc)[:pop//3]; w=np.log(len(o)+.5)-np.log(np.arange(len(o))+1); mu=mu+sg*(w/w.sum())@z[o] if 0 else mu+sg*((w/w.sum())@z[o]); sg=sg*.93
        print(g," ".join("/".join(f"{np.median([x[k] for x in r[i::len(rows)]]):.2f}" for k in ("p1","ft","pause")) for i in range(len(rows))),"|",",".join(f"{k}={v:.3g}" for k,v in zip(ks,sign*np.exp(mu))),time.strftime("%T"),flush=True)
D=dict; FT=dict(peak=1.35,two=.7,blind=1.5,cached=1.4,work=1.9,hands=40)
exec(sys.argv[1])
