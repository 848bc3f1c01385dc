import sys, random, time, numpy as np
from pathlib import Path
from enbanc.lab.sim.trace import *
from enbanc.models.standins import *
from enbanc.models.backends import load
from enbanc.lab.bench.workloads import *
s=build_standins(24); firms=[load(f) for f in s.firms]; tok=standin_tokenizer()
name=sys.argv[1]
from enbanc.models.drafters import load_drafter; d=load_drafter(distilled_drafter())
docs=[tok.encode(x) for x in held_out_documents()]; flat=[t for x in docs for t in x[1:]]
r=random.Random(1)
ops=[]
for i in range(160):
    n=min(int(r.lognormvariate(5.7,1)),4000)+1; a=r.randrange(len(flat)-n)
    ops.append(Opening([1]+flat[a:a+n],Settings(seed=i,temperature=0.8)))
t=time.time(); c=record(firms,[1]*24,d,ops,400); print(time.time()-t, c.shape, (c[-1].argmax(1)==0).mean(), (c[:-1]>0).sum(2).mean())
np.save(f"recordings/{name}.npy",c)
